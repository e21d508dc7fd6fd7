/* Two updates of a wide bag, each "change a match, or create one", beside a probe. Not built yet: journal/wide-bags.md
 * has the design.
 *
 * The home logs an update as pending unless it has a match itself. Its leader probes the span for the oldest pending
 * update. It then sends that to a shard with a match, through the outbox, or runs it at the home. The parts go on
 * taking tuples all the while. wide_probe.h has the spans and the probes.
 *
 * The reader's pattern overlaps the updates', so a tuple matches one, the other or both. A created tuple matches both.
 *
 * Checked: each update takes effect once, in the order of arrival, and never after it was cancelled. The history is
 * linearizable: a tuple is created at an instant with no match, and the reader's "none" has an instant too.
 *
 * Broken variants (define one), besides those of wide_probe.h:
 *   HOME_ALONE     the home creates the tuple if it has no match itself
 *   ONE_PASS       it creates it after round one. That fails with SEALED too, where parts only get claimed tuples back.
 *   PARTS_ONLY     its probe leaves out the home, which looks only when it applies the entry
 *   NONE_PASSES    the reader is told "none" while an update is pending
 *   LIKE_SHIPMENT  the reader waits only for the updates that were pending when it came
 *   SIDE_BY_SIDE   the second update does not wait for the first (the order is then not checked)
 *   RESEND         a new leader probes again for an update that has been sent
 *   CANCEL_SENT    a cancel ends an update that has been sent
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NB 1
#ifndef NS
#define NS 2
#endif
#ifndef NU
#define NU 2      /* updates */
#endif
#ifndef TUPLES
#define TUPLES 2  /* that others have written, at one time */
#endif
#ifdef SIDE_BY_SIDE
#define NP 3
#define PROBER(u) (1 + (u))
#else
#define NP 2
#define PROBER(u) 1
#endif
#define READER 0

#define UNSENT    0
#define PENDING   1
#define SENT      2               /* in the outbox to a part */
#define APPLIED   3               /* the part's answer is in its outbox */
#define MISSED    4               /* the same */
#define DONE      5

/* Tuples on each shard, by whose pattern they match. */
byte for_update[NS], for_reader[NS], for_both[NS];
byte claimed[NS];                 /* SEALED only */
byte state[2], sent_to[2];
bool cancelled[2];

#define IS_PENDING(u) (state[u] != UNSENT && state[u] != DONE && !cancelled[u])
#define MATCHES(c)    (for_update[c] + for_both[c])
#ifdef NONE_PASSES
#define HOLDS_READER false
#else
#define HOLDS_READER (IS_PENDING(0) || IS_PENDING(1))
#endif
#ifdef PARTS_ONLY
#define IS_WATCHED(c) (c > 0)
#else
#define IS_WATCHED(c) true
#endif
#define IS_DRY(p, c) (p == READER -> for_reader[c] + for_both[c] == 0 && (c > 0 || !HOLDS_READER) : MATCHES(c) == 0 || !IS_WATCHED(c))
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
  if :: is_updated && IS_WATCHED(at) -> trip(PROBER(0), at); trip(PROBER(1), at) :: else fi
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

#ifdef SIDE_BY_SIDE
#define HAS_TURN true
#else
#define HAS_TURN (u == 0 || !IS_PENDING(0))
#endif
#ifdef RESEND
#define IS_AT_HOME (IS_PENDING(u) && HAS_TURN)
#else
#define IS_AT_HOME (state[u] == PENDING && !cancelled[u] && HAS_TURN)
#endif
#if defined(HOME_ALONE)
#define MAY_CREATE true
#elif defined(ONE_PASS)
#define MAY_CREATE (dry[PROBER(u)] == ASKED(PROBER(u)) && !stale[PROBER(u)])
#else
#define MAY_CREATE FOUND_NONE(PROBER(u))
#endif
#ifdef CANCEL_SENT
#define MAY_CANCEL IS_PENDING(u)
#else
#define MAY_CANCEL (state[u] == PENDING && !cancelled[u])
#endif

inline take_effect() {
  assert(effects[u] == 0 && !cancelled[u]);
#ifndef SIDE_BY_SIDE
  assert(u == 1 || effects[1] == 0);
#endif
  effects[u] = 1
}

inline create_nothing() { orders = orders & ~CREATED_BY(u); assert(orders) }

active [NU] proctype update() {
  byte u = _pid % NU;
  d_step { u == 0 || state[0] != UNSENT -> state[u] = PENDING; observe();
#if !defined(LIKE_SHIPMENT) && !defined(NONE_PASSES)
    trip(READER, 0)
#endif
  };
  do
  :: d_step { IS_AT_HOME && !probing[PROBER(u)] -> probing[PROBER(u)] = true }
  :: d_step { IS_AT_HOME && MATCHES(0) > 0 -> take_effect(); create_nothing(); state[u] = DONE; stop(PROBER(u)) }
  :: d_step { IS_AT_HOME && MATCHES(0) == 0 && MAY_CREATE ->
       take_effect(); orders = (orders >> 2 * u & 3) << 4; assert(orders);
       store(for_both[0], 0, 1, 1); state[u] = DONE; stop(PROBER(u));
#ifdef REACH
       created = ASKED(PROBER(u)) > 1
#endif
     }
  /* The match that the probe saw may be gone, and so may its part. */
  :: d_step { IS_AT_HOME -> state[u] = SENT; sent_to[u] = 1; stop(PROBER(u)) }
  :: d_step { IS_AT_HOME -> state[u] = SENT; sent_to[u] = NS - 1; stop(PROBER(u)) }
  :: d_step { state[u] == SENT ->
       if
       :: MATCHES(sent_to[u]) > 0 -> take_effect(); create_nothing(); state[u] = APPLIED;
#ifdef REACH
          changed_on_part = true
#endif
       :: else -> state[u] = MISSED
       fi;
       sent_to[u] = 0 }
  :: d_step { state[u] == APPLIED -> state[u] = DONE }
  :: d_step { state[u] == MISSED -> state[u] = PENDING }
  :: d_step { u == 0 && MAY_CANCEL -> assert(effects[u] == 0); cancelled[u] = true; create_nothing(); stop(PROBER(u)) }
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
