/* A wait over two stages whose bags are wide. journal/wide/wide-bags.md has the design.
 *
 * A finished job may make a job of the other stage, so work can go round in a circle. The finish's own entry stores it if
 * that bag has a part on the job's shard. Otherwise it goes to that bag's home, as a tuple or as an update that
 * creates one. Such an update may stay pending there after it has arrived. wide_probe.h has the spans and the probe.
 *
 * Checked: the wait ends only if, at one instant, no job of its stages was waiting, claimed or delivering its effects.
 * With STAGES=1 it waits for the first bag alone.
 *
 * Broken variants (define one), besides those of wide_probe.h:
 *   ONE_EPOCH       round two compares only the last stage's epoch
 *   GATEWAY_PLACES  a result stays on the job's shard because a gateway's span has that shard
 *   CLOSE_OWING     a part closes while its jobs' effects are on their way
 *   ARRIVAL_ENDS    a finish counts as delivered when its update has arrived, although that is pending
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NB 2
#define NP 1
#ifndef NS
#define NS 2
#endif
#ifndef JOBS
#define JOBS 2  /* at one time */
#endif
#ifndef STAGES
#define STAGES 2
#endif

/* In the log of each cell's shard. The last two count finished jobs. */
byte waiting[NB * NS], claimed[NB * NS], posted[NB * NS], pending[NB * NS];

#ifdef ARRIVAL_ENDS
#define OWED(c) posted[c]
#else
#define OWED(c) (posted[c] + pending[c])
#endif
#ifdef CLOSE_OWING
#define MAY_CLOSE(c) (waiting[c] + claimed[c] == 0)
#else
#define MAY_CLOSE(c) (waiting[c] + claimed[c] + OWED(c) == 0)
#endif
#ifdef ONE_EPOCH
#define STILL_CURRENT(p, c) (BAG(c) == 0 || IS_CURRENT(p, c))
#endif
#define IS_DRY(p, c) (waiting[c] + claimed[c] + OWED(c) == 0)
#define SCOPE(p)     (BIT(STAGES) - 1)
#include "wide_probe.h"

/* For the checks only. */
byte work[NB];
bool was_idle, stored_beside;

#define IS_IDLE (work[0] == 0 && (STAGES == 1 || work[1] == 0))
#define NEXT    (1 - BAG(c))
#define BESIDE  CELL(NEXT, SHARD(c))
#ifdef GATEWAY_PLACES
#define HAS_PART(c) HAS(listed | cached[0], c)
#else
#define HAS_PART(c) HAS(listed, c)
#endif

inline store(at) { waiting[at]++; work[BAG(at)]++; trip(0, at) }
inline end_job() { work[BAG(c)]--; was_idle = was_idle || probing[0] && IS_IDLE }

active [CELLS] proctype jobs() {
  byte c = _pid % CELLS;
  do
  :: d_step { work[0] + work[1] < JOBS && HAS(listed, c) -> store(c) }
  :: d_step { waiting[c] > 0 -> waiting[c]--; claimed[c]++ }
  :: d_step { claimed[c] > 0 -> claimed[c]--; store(c); end_job() }      /* It comes back. */
  :: d_step { claimed[c] > 0 -> claimed[c]--; end_job() }
  :: d_step { claimed[c] > 0 && HAS_PART(BESIDE) -> claimed[c]--; store(BESIDE); end_job();
#ifdef REACH
       stored_beside = stored_beside || probing[0] && !HAS(HOMES, BESIDE)
#endif
     }
  :: d_step { claimed[c] > 0 -> claimed[c]--; posted[c]++ }
  :: d_step { posted[c] > 0 -> posted[c]--; store(HOME(NEXT)); end_job() }
  :: d_step { posted[c] > 0 -> posted[c]--; pending[c]++ }
  :: d_step { pending[c] > 0 -> pending[c]--; store(HOME(NEXT)); end_job() }
  od
}

active proctype wait() {
  d_step { probing[0] = true; was_idle = IS_IDLE };
  d_step { FOUND_NONE(0) ->
    assert(was_idle);
#ifdef REACH
    assert(!(stored_beside && ASKED(0) != HOMES && stale[0] && !IS_IDLE));
#endif
    stop(0) }
}
