/*
 * Rejoining: replica 2 of three has lost its majority, and asks the others before it takes part again.
 * internal/core/consensus/rejoin.go is the code.
 *
 * A log is only its length. Answers are given at one moment and heard later, or lost.
 *
 * By default there is one history, so most replicas hold what replica 2 has committed. One other may be dead.
 * Checked: it never finds a dispute, and the search ends only where some majority can work.
 *
 * With CLONE, it has committed entries in a rehearsal, which both originals lack. They have a leader, or both are reachable.
 * Checked: it never heeds either.
 *
 * Broken: FIRST_ANSWER  (CLONE) it does not wait for a reachable voter
 *         ANY_LEADER    (CLONE) it heeds a lagging replica that has a leader
 *         ONE_LACKS     it heeds no lagging replica
 * REACH asserts that it never heeds a lagging replica, and must fail.
 */
#define NONE 0
#define HOLDS 1
#define LACKS 2
#define LACKS_LED 3

bool lacks[2], dead[2], reachable[2], led, heeded[2];
byte sent[2], heard[2];

#define LAGS(i) (heard[i] >= LACKS)
#define DISPUTE (LAGS(0) && LAGS(1))
#ifdef FIRST_ANSWER
#define AWAITS(j) false
#else
#define AWAITS(j) (reachable[j] && heard[j] == NONE)
#endif
#if defined(ANY_LEADER)
#define MAY_LAG(i) LAGS(i)
#elif defined(ONE_LACKS)
#define MAY_LAG(i) false
#else
#define MAY_LAG(i) (heard[i] == LACKS)
#endif
#define ANSWER(i) (!lacks[i] -> HOLDS : (led -> LACKS_LED : LACKS))

inline heed(i) {
  heeded[i] = true;
#if defined(CLONE) || defined(REACH)
  assert(!lacks[i])
#endif
}

#define PEER(i, j) \
  :: d_step { !dead[i] && !reachable[i] -> reachable[i] = true } \
  :: d_step { dead[i] && (reachable[i] || led) -> reachable[i] = false; led = false } \
  :: d_step { !dead[i] && reachable[i] && !heeded[i] && sent[i] == NONE && heard[i] != ANSWER(i) -> sent[i] = ANSWER(i) } \
  :: d_step { sent[i] != NONE -> heard[i] = sent[i]; sent[i] = NONE } \
  :: d_step { sent[i] != NONE -> sent[i] = NONE } \
  :: d_step { !heeded[i] && (heard[i] == HOLDS || MAY_LAG(i) && !DISPUTE && !AWAITS(j)) -> heed(i) }

active proctype group() {
  if :: led = true :: skip fi;
  if :: reachable[0] = true :: skip fi;
  if :: reachable[1] = true :: skip fi;
#ifdef CLONE
  lacks[0] = true; lacks[1] = true;
  if :: !led -> reachable[0] = true; reachable[1] = true :: else fi;
#else
  if :: lacks[0] = true :: lacks[1] = true :: skip fi;
  if :: dead[1] = true :: skip fi;
#endif
  do
  PEER(0, 1) PEER(1, 0)
  :: timeout -> break
  od;
#ifdef CLONE
  assert(DISPUTE)
#else
  assert(!DISPUTE && (heeded[0] || heeded[1]))
#endif
}
