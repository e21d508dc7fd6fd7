# 377. In a `jobs` loop, a lost claim looked like a finish

- **Found by.** The fault check, which failed with "job 332 was finished a second time".
- **How it showed.** A Python worker that was frozen past its job's maximum age left `with job:` normally, and reported the job as finished. So did the job's next worker. The space had one result.
- **Cause.** The fix of bug 144 made the block only log a lost claim, so that no outage would end a loop. Release 0.2 promises `ClaimLost` there, and the check's worker relied on it, as any program may.
- **A wrong first fix** called this a false alarm, and changed the check's worker. The worker is as it was again.
- **Fix.** The block raises again, unless the job was taken back or the loop has `keep_going`.
- **Tests.** `test_only_a_loop_that_keeps_going_passes_over_a_claim_that_ran_out`, and the unchanged fault check.
- **Cost.** A plain `jobs` loop that does not catch `ClaimLost` ends when its claim runs out, as in 0.2. `work` and `keep_going` go on.
