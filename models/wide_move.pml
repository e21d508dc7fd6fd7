/* A move from a wide bag to a wide bag of another space. journal/wide/wide-bags.md has the design.
 *
 * Bag 0 is the source and bag 1 the target. Any run of the move may take a batch at any time, and its mover may be gone.
 * The take's own entry stores the batch if the target has a part on that shard. Otherwise it is a shipment to the
 * target's home, which is announced there first. wide_probe.h has the spans and the probe.
 *
 * Checked by default: a probe of the target misses no tuple that had left the source when it began.
 * With ENDING: a move ends only after an instant with no match left, and once all that had left before it began has arrived.
 * Its "none" may also come from the record of its name, through a gateway that has made no probe.
 *
 * Broken variants (define one), besides those of wide_probe.h:
 *   GATEWAY_PLACES   a batch stays on its shard because a gateway's span has that shard
 *   HOME_PASSES_ON   the target's home sends a batch on to a part
 *   CLOSE_OWING      (ENDING) a part closes while its batch is on its way
 *   CACHED_ARRIVALS  (ENDING) the epoch in the home's answer to Arrivals is not compared
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NB 2
#define NP 1
#define NS 3
#ifndef TUPLES
#define TUPLES 2  /* at one time */
#endif

byte waiting[NB * NS];
/* Sets of source shards, by how far their shipments are. */
byte announced, expected, sent, passed_on;
/* The shipments that the target's home expected when the probe began. It waits for at least these. */
byte awaited;

#ifdef CLOSE_OWING
#define MAY_CLOSE(c) (waiting[c] == 0)
#else
#define MAY_CLOSE(c) (waiting[c] == 0 && !HAS(sent, c))
#endif
#ifdef ENDING
#define PROBED 0
#else
#define PROBED 1
#endif
#define IS_DRY(p, c) (waiting[c] == 0 && (c != HOME(1) || awaited == 0))
#define SCOPE(p)     BIT(PROBED)
#include "wide_probe.h"

/* For the checks only. */
byte tuples, stored[NB];
byte early;                       /* the batches that were on their way when the call began, and still are */
bool was_empty, had_early;

#ifdef GATEWAY_PLACES
#define HAS_PART(c) HAS(listed | cached[0], c)
#else
#define HAS_PART(c) HAS(listed, c)
#endif

inline observe()  { was_empty = was_empty || probing[0] && stored[PROBED] == 0 && (PROBED == 0 || early == 0) }
inline store(at)  { waiting[at]++; stored[BAG(at)]++; trip(0, at) }
inline remove(at) { waiting[at]--; stored[BAG(at)]--; observe() }
inline end_shipment() { expected = expected & ~BIT(c); sent = sent & ~BIT(c); awaited = awaited & ~BIT(c) }

active [CELLS] proctype shard() {
  byte c = _pid % CELLS;
  do
  :: d_step { tuples < TUPLES && HAS(listed, c) -> tuples++; store(c) }
  :: d_step { waiting[c] > 0 -> tuples--; remove(c) }
  :: d_step { BAG(c) == 0 && waiting[c] > 0 && HAS_PART(CELL(1, c)) -> store(CELL(1, c)); remove(c) }
  :: d_step { BAG(c) == 0 && waiting[c] > 0 && c != SHARD(HOME(1)) && !HAS(announced | expected | passed_on, c) ->
       announced = announced | BIT(c) }
  :: d_step { HAS(announced, c) -> announced = announced & ~BIT(c); expected = expected | BIT(c) }
  :: d_step { HAS(expected & ~sent, c) -> end_shipment() }                 /* It is withdrawn. */
  :: d_step { HAS(expected & ~sent, c) && waiting[c] > 0 -> sent = sent | BIT(c); remove(c) }
  :: d_step { HAS(sent, c) -> end_shipment(); store(HOME(1)); early = early & ~BIT(c) }
#ifdef HOME_PASSES_ON
  :: d_step { HAS(sent, c) -> end_shipment(); passed_on = passed_on | BIT(c) }
  :: d_step { HAS(passed_on, c) && HAS(listed, CELL(1, 2)) ->
       passed_on = passed_on & ~BIT(c); store(CELL(1, 2)); early = early & ~BIT(c) }
#endif
  od
}

#ifdef CACHED_ARRIVALS
#define MAY_ANSWER(s) true
#else
#define MAY_ANSWER(s) (s > 0 || asked == (listed & CELLS_OF(1)))
#endif
#define ARRIVALS(s) d_step { HAS(asked & ~arrived, s) && !HAS(sent, s) && MAY_ANSWER(s) -> arrived = arrived | BIT(s) }

active proctype gateway() {
  byte asked, arrived;
  d_step { probing[0] = true; early = sent; awaited = (PROBED -> expected : 0); observe();
#ifdef REACH
    had_early = HAS(early, 2)
#endif
  };
  if
  :: d_step { FOUND_NONE(0) -> assert(was_empty); asked = ASKED(0); stop(0); was_empty = false }
#ifdef ENDING
  :: d_step { asked = ASKED(0); stop(0); was_empty = false }               /* The name's record says "none". */
#endif
  fi;
#ifdef ENDING
  do
  :: ARRIVALS(0) :: ARRIVALS(1) :: ARRIVALS(2)
  :: d_step { asked = ASKED(0); arrived = 0 }
  :: arrived == asked -> break
  od;
  assert(early == 0);
#endif
#ifdef REACH
  assert(!(had_early && (asked & ~HOMES)))
#endif
}
