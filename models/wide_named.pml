/* A named take that two gateways run at once while its bag widens. journal/wide/wide-bags.md has the design.
 *
 * Attempt 0 is as in wide_take.pml. Later attempts are entered by compare-and-set as in take_named.pml, but on the bag's
 * home, which also has the record of attempt 0. A gateway may crash, and may not have heard that the bag is wide. A call
 * that was sent may arrive at any later time. One shard may go down for good: the home (0), a part (1), or the shard that the name hashes to (2).
 *
 * Checked: the name wins at most once, and all callers get the same answer, which is true. A caller waits only
 * for the home or for the shard of the last attempt.
 * With OUT the request is an out, whose attempt 0 the home runs unless the name has a later one. After a miss, a gateway
 * makes the next attempt at the home without entering it.
 *
 * Broken variants (define one):
 *   BLIND_ADVANCE  the compare-and-set does not look at the record of attempt 0
 *   BLIND_CLOSE    the home logs "none" or "cancelled" for attempt 0 without looking for a later one
 *   HASHED_HOME    attempts are entered on the shard that the name hashes to, as an open take's are
 *   BLIND_OUT      (OUT) the home runs attempt 0 without looking for a later one
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NA 3  /* attempts; the last one does not miss */
#define NG 2
#define NOWHERE 3
#ifdef OUT
#define IS_TAKE false
#else
#define IS_TAKE true
#endif

mtype = { missed, won, nothing, reading, undecided, listening, advancing, ended };

/* In the logs. */
bool wide, closed;
byte in_force, target[NA], down = NOWHERE;
mtype outcome[NA];

/* In the network. */
bool take_sent[NA], close_sent, ending_sent[NA];
byte advance_sent[NA];            /* from this attempt, one bit for each shard */

/* In the gateways. */
mtype state[NG];
byte last[NG];

/* For the checks only. */
byte wins;
mtype told;

#ifdef HASHED_HOME
#define RECORD_IS_UP (down != 0 && down != 2)
#else
#define RECORD_IS_UP (down != 0)
#endif
#ifdef BLIND_ADVANCE
#define ENDED_AT_ZERO false
#else
#define ENDED_AT_ZERO (outcome[0] != 0)
#endif
#ifdef BLIND_OUT
#define IS_PAST_ZERO false
#else
#define IS_PAST_ZERO (IS_TAKE && wide || in_force > 0)
#endif
#ifdef BLIND_CLOSE
#define MAY_CLOSE true
#else
#define MAY_CLOSE (in_force == 0)
#endif

inline win(n) { outcome[n] = won; wins++; assert(wins == 1 && told != nothing) }

inline tell(how) {
  assert((!told || told == how) && (how == won) == (wins == 1));
  told = how; state[g] = ended; last[g] = 0
}

inline commit(n) { state[g] = undecided; last[g] = n; take_sent[n] = true }

active proctype mishaps() {
  wide = true;
  if
  :: d_step { state[0] = 0; last[0] = 0 }         /* a crash, then a retry */
  :: skip
  fi
}

active proctype outage() {
  if :: down = 0 :: down = 1 :: down = 2 :: skip fi
}

active [NG] proctype gateway() {
  byte g = _pid % NG;
  do
  :: d_step { !state[g] -> commit(0) }
  :: d_step { !state[g] && IS_TAKE -> state[g] = undecided; close_sent = true }
  :: d_step { !state[g] && wide -> state[g] = reading }
  :: d_step { state[g] == undecided && down != target[last[g]] && outcome[last[g]] ->
       if
       :: outcome[last[g]] == missed && IS_TAKE -> state[g] = listening
       :: outcome[last[g]] == missed && !IS_TAKE -> commit(NA - 1)
       :: else -> tell(outcome[last[g]])
       fi }
  :: d_step { state[g] == undecided && last[g] == 0 && down != 0 && !outcome[0] && IS_PAST_ZERO -> state[g] = reading }
  :: d_step { state[g] == listening && down != 0 -> state[g] = advancing; advance_sent[last[g]] = advance_sent[last[g]] | 1 }
  :: d_step { state[g] == listening && down != 1 -> state[g] = advancing; advance_sent[last[g]] = advance_sent[last[g]] | 2 }
  :: d_step { state[g] == listening && IS_TAKE -> state[g] = advancing; ending_sent[last[g]] = true }
  :: d_step { RECORD_IS_UP && (state[g] == reading || state[g] == advancing && (ENDED_AT_ZERO || closed || in_force > last[g])) ->
       if
       :: ENDED_AT_ZERO -> tell(outcome[0])
       :: closed -> tell(nothing)
       :: in_force > last[g] -> commit(in_force)
       :: else -> state[g] = listening
       fi }
  od
}

#define MAY_ADVANCE (RECORD_IS_UP && in_force == n && !closed && !ENDED_AT_ZERO)
#define IS_OPEN     (down != target[n] && !outcome[n])

active [NA] proctype shards() {
  byte n = _pid % NA;
  do
  :: d_step { MAY_ADVANCE && (advance_sent[n] & 1) -> in_force++; target[in_force] = 0 }
  :: d_step { MAY_ADVANCE && (advance_sent[n] & 2) -> in_force++; target[in_force] = 1 }
  :: d_step { MAY_ADVANCE && ending_sent[n] -> closed = true }
  :: d_step { IS_OPEN && take_sent[n] && (n > 0 || !IS_PAST_ZERO) -> win(n) }
  :: d_step { IS_OPEN && take_sent[n] && n > 0 && n < NA - 1 -> outcome[n] = missed }
  :: d_step { IS_TAKE && IS_OPEN && take_sent[n] && (n > 0 || !IS_PAST_ZERO) -> outcome[n] = nothing }  /* a refusal */
  :: d_step { IS_OPEN && n == 0 && close_sent && MAY_CLOSE -> outcome[0] = nothing }
  od
}

#define IS_EXCUSED(g) (state[g] == ended || down == 0 || state[g] == undecided && down == target[last[g]])

active proctype audit() {
  timeout;
  assert(IS_EXCUSED(0) && IS_EXCUSED(1));
#ifdef REACH
  assert(!(state[0] == ended && state[1] == ended && outcome[NA - 1] == won && take_sent[0] && down == 2))
#endif
}
