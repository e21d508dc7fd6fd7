/* A bag's rate of one job a tick. The leader of its home keeps a bucket of permits, and parts ask it for them. A part picks a
 * job only while it has more permits than picks, and pays when the claim is applied. A permit lasts for two ticks, and then goes
 * back, unless a pick relies on it. A claim that is applied without a permit is a debt, so a late one is paid for twice.
 *
 * A log may stall for STALL ticks. The keeper may be replaced at any time at which it is owed nothing.
 * No window of WINDOW ticks may have more starts than that, plus the permits that can exist at once.
 *
 * FULL_START  a new keeper begins with a full bucket
 * NO_BARRIER  a deposed keeper goes on granting
 * NO_DEBT     a claim that is applied after its permit has run out is not paid for again
 * RETURN_ALL  a permit goes back even if a pick relies on it
 * PAY_AT_PICK a part pays when it picks, so a stalled log gathers picks
 * REACH       asserts that no window reaches the bound
 */
#define PARTS 2
#define CAP 2
#define STALL 3
#define WINDOW 9
#define MOST (WINDOW + 2 * CAP)

short bucket, deposed;
byte fresh[PARTS], old[PARTS], picks[PARTS], stalled[PARTS];
byte left, starts;
bool isCounting;

#define permits(p) (fresh[p] + old[p])
#define least(a, b) ((a) < (b) -> (a) : (b))
#define refill(b, n) b = least(b + (n), CAP)
#if defined(RETURN_ALL) || defined(PAY_AT_PICK)
#define unused(p) old[p]
#else
#define unused(p) (picks[p] <= fresh[p] -> old[p] : old[p] - least(old[p], picks[p] - fresh[p]))
#endif
#define age(p) old[p] = fresh[p]; fresh[p] = 0; stalled[p] = (picks[p] > 0 -> stalled[p] + 1 : 0)

active proctype clock() {
  do
  :: atomic { stalled[0] < STALL && stalled[1] < STALL && (!isCounting || left > 0) ->
       refill(bucket, 1 + unused(0) + unused(1));
#ifdef NO_BARRIER
       refill(deposed, 1);
#endif
       age(0); age(1);
       left = (isCounting -> left - 1 : 0) }
  :: atomic { !isCounting -> isCounting = true; left = WINDOW }
  :: atomic { bucket >= 0 ->
#ifdef FULL_START
       bucket = CAP
#else
       bucket = 0
#endif
     }
  od
}

active [PARTS] proctype part() {
  byte p = _pid - 1;
  do
  :: atomic { bucket > 0 && permits(p) < 8 -> bucket--; fresh[p]++ }
  :: atomic { deposed > 0 -> deposed--; fresh[p]++ }
#ifdef PAY_AT_PICK
  :: atomic { permits(p) > 0 -> picks[p]++; if :: old[p] > 0 -> old[p]-- :: else -> fresh[p]-- fi }
#else
  :: atomic { permits(p) > picks[p] -> picks[p]++ }
#endif
  :: atomic { picks[p] > 0 -> /* The claim is applied, or its offer is declined. */
       picks[p]--;
       stalled[p] = (picks[p] > 0 -> stalled[p] : 0);
       if
       :: starts = starts + isCounting;
#ifdef REACH
          assert(starts < MOST);
#else
          assert(starts <= MOST);
#endif
#ifndef PAY_AT_PICK
          if
          :: old[p] > 0 -> old[p]--
          :: old[p] == 0 && fresh[p] > 0 -> fresh[p]--
#ifdef NO_DEBT
          :: else -> skip
#else
          :: else -> bucket--
#endif
          fi
#endif
       :: skip
       fi }
  od
}
