/* Two updates of a wide bag, each "change a match, or create one", beside a probe. journal/wide/wide-updates.md has the design.
 *
 * The home logs an update as pending unless it has a match itself. Its leader sees the pending ones through in rounds.
 * It probes the home and the parts, and logs what it found. That entry runs the updates at the home, or
 * sends them to a part. The parts go on taking tuples all the while. wide_probe.h has the spans and the probes.
 *
 * The reader's pattern overlaps the updates', so a tuple matches one, the other or both. A created tuple matches both.
 *
 * Checked: each update takes effect once, in the order of arrival, and never after it was cancelled. The history is
 * linearizable: a tuple is created at an instant with no match, and the reader's "none" has an instant too.
 *
 * Broken variants (define one):
 *   HOME_ALONE    the home creates the tuple if it has no match itself
 *   ONE_PASS      it creates it after round one. That fails with SEALED too, where parts only get claimed tuples back.
 *   PARTS_ONLY    the home keeps no watch, and looks only when it applies the entry
 *   NONE_PASSES   the reader's second round is answered during a round of updates
 *   ANY_EPOCH     the entry creates the tuple although the span has grown since the round began
 *   NO_EPOCH      the reader's second round does not look at the span
 *   SIDE_BY_SIDE  a round begins while an earlier update is out at a part
 *   RESEND        a new leader probes again for an update that has been sent
 *   CANCEL_SENT   a cancel ends an update that has been sent
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NB 1
#ifndef NS
#define NS 2
#endif
#ifndef TUPLES
#define TUPLES 2  /* that others have written, at one time */
#endif
#define NP 2
#define READER 0
#define LEADER 1

#define UNSENT    0
#define PENDING   1
#define SENT      2               /* to a part */
#define APPLIED   3               /* the part has recorded that it ran */
#define MISSED    4               /* or that it had no match */
#define DONE      5

/* Tuples on each shard, by whose pattern they match. */
byte for_update[NS], for_reader[NS], for_both[NS];
byte claimed[NS];                 /* SEALED only */
byte state[2], sent_to;
bool cancelled[2];

/* The leader's memory: the updates of its round, and whether it has proposed an entry that says "none". */
byte round;
bool found_none;
bool has_grown;                   /* since the leader took the span that it searches */

#define IS_PENDING(u) (state[u] != UNSENT && state[u] != DONE && !cancelled[u])
#define MATCHES(c)    (for_update[c] + for_both[c])
#ifdef NONE_PASSES
#define DEFERS false
#else
#define DEFERS (round != 0 && HAS(confirmed[LEADER], 0))
#endif
#ifdef PARTS_ONLY
#define IS_WATCHED(c) (c > 0)
#else
#define IS_WATCHED(c) true
#endif
/* The leader confirms the home's watch first, and needs no call for that. */
#define IS_DRY(p, c) (p == READER -> for_reader[c] + for_both[c] == 0 : MATCHES(c) == 0 || !IS_WATCHED(c))
#define MAY_CONFIRM(p, c) (p == READER -> c > 0 || !DEFERS : c == 0 || HAS(confirmed[p], 0))
#ifdef NO_EPOCH
#define STILL_CURRENT(p, c) MAY_CONFIRM(p, c)
#else
#define STILL_CURRENT(p, c) (IS_CURRENT(p, c) && MAY_CONFIRM(p, c))
#endif
#define IS_CURRENT(p, c) (p == LEADER || c > 0 || !stale[p])
#define ON_LISTING(c)    has_grown = has_grown || HAS(listed, c)
#define ON_REFRESH(p)    has_grown = has_grown && p != LEADER
#define MAY_REFRESH(p) (p == READER || !found_none)
#define MAY_CLOSE(c) (MATCHES(c) + for_reader[c] + claimed[c] == 0)
#define SCOPE(p)     1
#include "wide_probe.h"

/* For the checks only. `orders` has a bit for each way to explain the history so far: which update, if any, has
 * created a tuple that is not stored yet, and whether the reader has had its instant. */
#define ORDER(creator, has_read) BIT(2 * (creator) + (has_read))
#define NOBODY        2
#define CREATED_BY(u) (ORDER(u, 0) | ORDER(u, 1))
#define HAVING_READ   (ORDER(0, 1) | ORDER(1, 1) | ORDER(NOBODY, 1))
byte orders = ORDER(NOBODY, 0);
byte update_matches, reader_matches, tuples, effects[2];
bool created, changed_on_part;

inline observe() {
  if :: probing[READER] && reader_matches == 0 && (orders & ORDER(NOBODY, 0)) -> orders = orders | ORDER(NOBODY, 1) :: else fi;
  if :: IS_PENDING(0) && !effects[0] && update_matches == 0 -> orders = orders | orders >> 4 :: else fi;
  if :: IS_PENDING(1) && !effects[1] && update_matches == 0 -> orders = orders | orders >> 4 << 2 :: else fi
}

inline store(count, at, is_updated, is_read) {
  count++; tuples++; update_matches = update_matches + is_updated; reader_matches = reader_matches + is_read;
  if :: is_read -> trip(READER, at) :: else fi;
  if :: is_updated && IS_WATCHED(at) -> trip(LEADER, at) :: else fi
}

inline remove(count, is_updated, is_read) {
  count--; tuples--; update_matches = update_matches - is_updated; reader_matches = reader_matches - is_read;
  observe()
}

#ifdef SEALED
#define ACCEPTS (tuples + claimed[1] < TUPLES && HAS(listed, c) && (c == 0 || state[0] == UNSENT))
#else
#define ACCEPTS (tuples < TUPLES && HAS(listed, c))
#endif

active [NS] proctype others() {
  byte c = _pid % NS;
  do
  :: d_step { ACCEPTS -> store(for_update[c], c, 1, 0) }
  :: d_step { for_update[c] > 0 -> remove(for_update[c], 1, 0) }
  :: d_step { for_both[c] > 0 -> remove(for_both[c], 1, 1) }
  :: d_step { ACCEPTS -> store(for_reader[c], c, 0, 1) }
  :: d_step { for_reader[c] > 0 -> remove(for_reader[c], 0, 1) }
#ifdef SEALED
  :: d_step { c == 1 && for_update[c] > 0 -> claimed[c]++; remove(for_update[c], 1, 0) }
  :: d_step { claimed[c] > 0 -> claimed[c]--; store(for_update[c], c, 1, 0) }
#endif
  od
}

#ifdef RESEND
#define IS_AT_HOME(u) IS_PENDING(u)
#else
#define IS_AT_HOME(u) (state[u] == PENDING && !cancelled[u])
#endif
#ifdef SIDE_BY_SIDE
#define IS_OUT(u) false
#else
#define IS_OUT(u) (IS_PENDING(u) && !IS_AT_HOME(u))
#endif
#define IN_ROUND(u) (HAS(round, u) && IS_AT_HOME(u))
#define PARTS       (ASKED(LEADER) & ~1)
#if defined(HOME_ALONE)
#define SEES_NONE true
#elif defined(ONE_PASS)
#define SEES_NONE HAS(confirmed[LEADER], 0)
#else
#define SEES_NONE (confirmed[LEADER] == ASKED(LEADER))
#endif
#ifdef ANY_EPOCH
#define MAY_CREATE found_none
#else
#define MAY_CREATE (found_none && !has_grown)
#endif
#ifdef CANCEL_SENT
#define MAY_CANCEL IS_PENDING(0)
#else
#define MAY_CANCEL (state[0] == PENDING && !cancelled[0])
#endif

inline take_effect(u) {
  assert(effects[u] == 0 && !cancelled[u] && (u == 1 || effects[1] == 0));
  effects[u] = 1
}

inline create_nothing(u) { orders = orders & ~CREATED_BY(u); assert(orders) }

/* An update that came during the round runs too, but only on a match. */
inline run_at_home(u) {
  if
  :: IS_AT_HOME(u) && MATCHES(0) > 0 -> take_effect(u); create_nothing(u); state[u] = DONE
  :: IN_ROUND(u) && MATCHES(0) == 0 && MAY_CREATE ->
     take_effect(u); orders = (orders >> 2 * u & 3) << 4; assert(orders);
     store(for_both[0], 0, 1, 1); state[u] = DONE;
#ifdef REACH
     created = PARTS > 0
#endif
  :: else
  fi
}

inline send(u) { if :: IN_ROUND(u) -> state[u] = SENT :: else fi }

inline run_on_part(u) {
  if
  :: state[u] == SENT && MATCHES(sent_to) > 0 -> take_effect(u); create_nothing(u); state[u] = APPLIED;
#ifdef REACH
     changed_on_part = true
#endif
  :: state[u] == SENT && MATCHES(sent_to) == 0 -> state[u] = MISSED
  :: else
  fi
}

inline note_outcome(u) { if :: state[u] == APPLIED -> state[u] = DONE :: state[u] == MISSED -> state[u] = PENDING :: else fi }

inline end_round() { round = 0; found_none = false; stop(LEADER) }

active proctype updates() {
  do
  :: d_step { state[0] == UNSENT -> state[0] = PENDING; observe() }
  :: d_step { state[0] != UNSENT && state[1] == UNSENT -> state[1] = PENDING; observe() }
  :: d_step { MAY_CANCEL -> assert(effects[0] == 0); cancelled[0] = true; create_nothing(0) }

  :: d_step { round == 0 && !IS_OUT(0) && !IS_OUT(1) && (IS_AT_HOME(0) || IS_AT_HOME(1)) ->
       round = IS_AT_HOME(0) | IS_AT_HOME(1) << 1; probing[LEADER] = true }
  :: d_step { round != 0 && !found_none && SEES_NONE -> found_none = true }
  :: d_step { round != 0 -> run_at_home(0); run_at_home(1); end_round() }
  /* The match that the probe saw may be gone, and so may its part. */
  :: d_step { round != 0 && !found_none -> send(0); send(1); sent_to = 1; end_round() }
  :: d_step { round != 0 && !found_none -> send(0); send(1); sent_to = NS - 1; end_round() }
  /* A new leader serves nothing before the entry has been applied or lost. */
  :: d_step { round != 0 -> end_round() }

  :: d_step { state[0] == SENT || state[1] == SENT -> run_on_part(0); run_on_part(1); sent_to = 0 }
  :: d_step { sent_to == 0 -> note_outcome(0); note_outcome(1) }
  od
}

active proctype reader() {
  d_step { probing[READER] = true; observe() };
  d_step { FOUND_NONE(READER) ->
    orders = orders & HAVING_READ; assert(orders);
#ifdef REACH
    assert(!(created && changed_on_part && ASKED(READER) > 1));
#endif
    stop(READER) }
}
