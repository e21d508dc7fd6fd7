/* One shard's share of a wide bag's rate, which two keepers ask to borrow: the bag's home, and a shard that stands in for it.
 * A request or an answer may take any time, and the lender's leader may be replaced at any time. No two keepers may count the share at once.
 *
 * NO_WAIT      a new leader lends at once
 * NO_BARRIER   a deposed leader goes on lending
 * FROM_ANSWER  a keeper counts the loan's time from the answer, and not from its request
 * REACH        asserts that the share never passes from one keeper to the other
 */
#define LOAN 3
#define NOBODY 2

mtype = { asked, promised, lent };

/* The leader's, and that of the one before it. */
byte lentTo = NOBODY, promise, oldLentTo = NOBODY;

/* For each keeper: its request, what is left of the time since it sent that, and of its loan. */
mtype request[2];
byte left[2], loan[2];
byte last = NOBODY;

#define tick(t) t = (t > 0 -> t - 1 : 0)

active proctype world() {
  do
  :: d_step { tick(promise); tick(left[0]); tick(left[1]); tick(loan[0]); tick(loan[1]) }
  :: d_step { oldLentTo = lentTo; lentTo = NOBODY;
#ifdef NO_WAIT
       promise = 0;
#else
       promise = LOAN;
#endif
       /* The barrier fails for what the old leader has yet to answer, and those calls go to the new one. */
       request[0] = (request[0] == promised -> asked : request[0]);
       request[1] = (request[1] == promised -> asked : request[1]) }
  od
}

active [2] proctype keeper() {
  byte k = _pid - 1;
  do
  :: d_step { !request[k] -> request[k] = asked; left[k] = LOAN }
  :: d_step { request[k] == asked && (lentTo == k || promise == 0) -> lentTo = k; promise = LOAN; request[k] = promised }
  :: d_step { request[k] == asked -> request[k] = 0 }
  :: d_step { request[k] == promised -> request[k] = lent }
#ifdef NO_BARRIER
  :: d_step { request[k] == asked && oldLentTo == k -> request[k] = lent }
#endif
  :: d_step { request[k] == lent -> request[k] = 0;
#ifdef FROM_ANSWER
       loan[k] = LOAN;
#else
       loan[k] = left[k];
#endif
       assert(loan[0] == 0 || loan[1] == 0);
#ifdef REACH
       assert(loan[k] == 0 || last != 1 - k);
       last = (loan[k] > 0 -> k : last)
#endif
     }
  od
}
