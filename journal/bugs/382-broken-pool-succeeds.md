# 382. A `jobs` loop that fed a pool of processes succeeded, though a fault had parked its last jobs

- **Found by** the listing of what earlier fixes had left.
- **How it showed.** A licence expired after 20 of 50 jobs. The pool parked the other 30, and the loop ended without an error.
- **Cause.** The end was judged by the failures in the loop's own process, and a pool's are in others.
- **Fix.** The loop knows the order in which it passed new jobs on, and the cluster knows which are parked. If the last 8 all are, no job that started after them was finished, and the loop raises `WorkerFailing`.
  That is one rule of every other loop, and [431](431-fleet-of-pools-succeeds.md) added the fleet's. Jobs that come back after a failure are left out, so a run of bad jobs in the middle of a campaign is no error.
- **Test.** Python's `test_a_loop_answers_for_the_last_jobs_that_its_pool_parks`.
- **Cost.** One search of the parked jobs at the end of such a loop.
