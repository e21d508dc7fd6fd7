# 65. A few bad urgent jobs stopped the whole campaign

**Found by** a trial as a chemist would use the commands.

**How it showed.** After 50 bad molecules were loaded at priority 5, no healthy job ran for minutes, and none of the 50 was parked.

**Cause.** A worker in doubt hands a failed job to the back of the bag, which is only the back of its priority. The worker never reached a job that could prove it healthy.

**Fix.** An urgent job that fails twice in a streak is released with a delay of twice one pass over the streak, which doubles if that was too short. A job that fails again
after the worker has finished another is *known*: it costs a try at once, with the same delay. Such repeats do not count towards stopping the worker.
Counting only the jobs of that priority was rejected, since a broken worker could then park urgent jobs.

**Tests.** `TestBadUrgentJobsDoNotKeepAWorkerFromTheRest`, six campaigns in `health.TestVerdicts`, and Python's `test_bad_urgent_jobs_do_not_keep_a_loop_from_the_rest`.

**Cost.** A worker remembers up to 100,000 failed jobs, and hashes each finished job while it remembers any. A broken worker can delay an urgent job for a while.
