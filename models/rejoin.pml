/*
 * Rejoining: a replica of three compares histories before it heeds a peer over a new connection.
 * internal/core/consensus/rejoin.go is the code.
 *
 * A log is only its length. Replies are given at one moment and heard later, or lost. A connection may break at any time,
 * and each break is noticed by itself. A peer on a new connection is asked, and one on a trusted connection is pinged.
 *
 * By default there is one history, so most replicas hold what this one has committed. One other may be dead.
 * Checked: it never finds a dispute, and the search ends only where it heeds every living peer.
 *
 * With CLONE, it has committed entries in a rehearsal, which both originals lack. At any moment it is moved beside them, and
 * notices nothing: its connections only stop working. The originals reach each other, and reply before it stops waiting.
 * Checked: it never heeds an original.
 *
 * Broken: ONLY_CUT_OFF  (CLONE) it compares only after it has lost its majority
 *         OLD_REPLY     (CLONE) a reply counts for a connection that is newer than its question
 *         FIRST_ANSWER  (CLONE) it does not wait for a reachable voter
 *         OWN_VIEW      (CLONE) it does not wait for one that only the laggard reaches
 *         ANY_LEADER    (CLONE) it heeds a lagging replica that has a leader
 *         ONE_LACKS     it heeds no lagging replica without a majority's word
 * REACH asserts that it never heeds a lagging replica, and must fail.
 */
#define NONE 0
#define PONG 1
#define HOLDS 2
#define LACKS 3
#define LACKS_LED 4

#define FIRST 1
#define ORIGINALS 2

byte place = FIRST, breaks = 3, token;
/* leadsTo is the place in which a connection was made. since is its first token, or zero once it is trusted. */
byte leadsTo[2] = FIRST, since[2];
byte sent[2], sentToken[2], heard[2], heardToken[2];
bool lacks[2], dead[2], led, heeded[2], cutOff;

#define HEEDS(i) (leadsTo[i] != NONE && (since[i] == 0 || heeded[i]))
#ifdef OLD_REPLY
#define REPLY(j, i) heard[j]
#else
#define REPLY(j, i) (heardToken[j] >= since[i] -> heard[j] : NONE)
#endif
#define CONFIRMS(j, i) (REPLY(j, i) == PONG || REPLY(j, i) == HOLDS)
#define DISPUTE(i) (since[i] != 0 && REPLY(0, i) >= LACKS && REPLY(1, i) >= LACKS)
#if defined(FIRST_ANSWER)
#define REACHABLE(j) false
#elif defined(OWN_VIEW)
#define REACHABLE(j) (leadsTo[j] != NONE)
#else
/* A leaderless laggard's answer says whether it reaches the other. */
#define REACHABLE(j) (leadsTo[j] != NONE || !led && !dead[j])
#endif
#define AWAITS(j, i) (REACHABLE(j) && REPLY(j, i) == NONE)
#if defined(ANY_LEADER)
#define MAY_LAG(i) (REPLY(i, i) >= LACKS)
#elif defined(ONE_LACKS)
#define MAY_LAG(i) false
#else
#define MAY_LAG(i) (REPLY(i, i) == LACKS)
#endif
#ifdef ONLY_CUT_OFF
#define COMPARES cutOff
#else
#define COMPARES true
#endif
#define SAYS(i) (since[i] == 0 -> PONG : (!lacks[i] -> HOLDS : (led -> LACKS_LED : LACKS)))

#define PEER(i, j) \
  :: d_step { leadsTo[i] == place && !dead[i] && breaks > 0 -> breaks--; leadsTo[i] = NONE; cutOff = cutOff || leadsTo[j] == NONE } \
  :: d_step { leadsTo[i] != NONE && (leadsTo[i] != place || dead[i]) -> leadsTo[i] = NONE; cutOff = cutOff || leadsTo[j] == NONE } \
  :: d_step { dead[i] && led -> led = false } \
  :: d_step { leadsTo[i] == NONE && !dead[i] -> leadsTo[i] = place; if :: COMPARES -> token++; since[i] = token; heeded[i] = false :: else fi } \
  :: d_step { leadsTo[i] == place && !dead[i] && since[i] + since[j] > 0 && sent[i] == NONE && (heard[i] != SAYS(i) || heardToken[i] != token) -> \
       sent[i] = SAYS(i); sentToken[i] = token } \
  :: d_step { sent[i] != NONE -> heard[i] = sent[i]; heardToken[i] = sentToken[i]; sent[i] = NONE; sentToken[i] = 0 } \
  :: d_step { sent[i] != NONE -> sent[i] = NONE; sentToken[i] = 0 } \
  :: d_step { since[i] != 0 && (CONFIRMS(i, i) || CONFIRMS(j, i)) -> since[i] = 0; heeded[i] = false } \
  :: d_step { since[i] != 0 && !heeded[i] && MAY_LAG(i) && !DISPUTE(i) && !AWAITS(j, i) -> heeded[i] = true }

active proctype group() {
  if :: led = true :: skip fi;
  if :: lacks[0] = true :: lacks[1] = true :: skip fi;
#ifndef CLONE
  if :: dead[1] = true :: skip fi;
#endif
  do
  PEER(0, 1) PEER(1, 0)
#ifdef CLONE
  :: d_step { place == FIRST -> place = ORIGINALS; lacks[0] = true; lacks[1] = true }
  :: HEEDS(0) && leadsTo[0] == ORIGINALS || HEEDS(1) && leadsTo[1] == ORIGINALS -> assert(false)
#else
  :: DISPUTE(0) || DISPUTE(1) -> assert(false)
#endif
#ifdef REACH
  :: heeded[0] -> assert(false)
#endif
  :: timeout -> break
  od;
#ifdef CLONE
  assert(DISPUTE(0) && DISPUTE(1))
#else
  assert(HEEDS(0) && (HEEDS(1) || dead[1]))
#endif
}
