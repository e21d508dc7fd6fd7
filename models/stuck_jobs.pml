/* Jobs whose values fill a disk (internal/core/shard/leader/values/stuck_jobs.go).
 *
 * Each job puts SIZE pieces and finishes. Both need a disk that is not full. A drain deletes what is stored.
 * The node with the full disk lists the jobs that hold pieces, and some time later has one taken back.
 * No state may be stuck with jobs left, no finished job comes back, and the oldest job is spared.
 *
 *   NO_RELIEF   nothing is taken back
 *   ANY_JOB     the oldest job may be chosen too
 *   BY_JOB      an order names a job, and not its claim
 *   REACH       asserts that no job is ever taken back
 */
#define JOBS 3
#define SIZE 2
#define ROOM 4

byte held[JOBS], finished[JOBS], stored;
byte elders[JOBS];  /* how many older jobs hold pieces */
bool ordered[JOBS]; /* an order for the job's current claim is on its way */

#define FULL (held[0] + held[1] + held[2] + stored >= ROOM)
#define HOLDERS ((held[0] > 0) + (held[1] > 0) + (held[2] > 0))

inline end_claim() {
  byte other;
  for (other : 0 .. JOBS - 1) {
    if
    :: elders[other] > elders[j] -> elders[other]--
    :: else
    fi
  }
  held[j] = 0; elders[j] = 0;
#ifndef BY_JOB
  ordered[j] = false
#endif
}

active [JOBS] proctype job() {
  byte j = _pid;
  do
  :: atomic { !FULL && held[j] == 0 -> elders[j] = HOLDERS; held[j] = 1 }
  :: atomic { !FULL && held[j] > 0 && held[j] < SIZE -> held[j]++ }
  :: atomic { !FULL && held[j] == SIZE -> stored = stored + SIZE; finished[j]++; end_claim(); break }
  od
}

#ifndef NO_RELIEF
active [JOBS] proctype relief() {
  byte j = _pid - JOBS;
end:
  do
#ifdef ANY_JOB
  :: atomic { FULL && !ordered[j] && held[j] > 0 -> ordered[j] = true }
#else
  :: atomic { FULL && !ordered[j] && elders[j] > 0 -> ordered[j] = true }
#endif
  :: atomic { ordered[j] ->
       assert(finished[j] == 0);
       /* An order that comes late may hit the oldest job, but only once an older one has finished. */
       assert(elders[j] > 0 || finished[0] + finished[1] + finished[2] > 0);
#ifdef REACH
       assert(false);
#endif
       ordered[j] = false; end_claim() }
  od
}
#endif

active proctype drain() {
end:
  do
  :: atomic { stored > 0 -> stored = stored - SIZE }
  od
}

active proctype ending() { timeout -> assert(finished[0] + finished[1] + finished[2] == JOBS) }
