# 1270. Jobs that a full disk took back counted against their worker

- **Found by.** The tester of the fix of 1001.
- **How it showed.** One of three healthy workers exited with 4 after a disk had been full.
- **Cause.** Its scripts failed because their puts found the claims gone. The loop recorded that first, and other workers then finished those jobs.
- **Fix.** Before it records the failure of a job that ran for a second or more, the loop asks whether the claim still stands. A claim that reached its maximum age still counts, since a broken worker may be the cause. Python's `jobs` asks when a block raises `ClaimLost` or `NoValue`.
- **Test.** `TestJobsThatFailAfterTheyWereTakenBackDoNotCountAgainstTheirWorker` and `test_jobs_that_fail_for_being_taken_back_do_not_count_against_their_loop`.
- **Cost.** One more request for each such failure.
