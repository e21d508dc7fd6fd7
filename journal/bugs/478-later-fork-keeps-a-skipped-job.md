# 478. A fork after a loop had skipped its last job kept that job claimed

- **Found by** the tester of the fix of 474, which caused it.
- **How it showed.** A loop skipped its last job, its pool replaced a worker a second later, and `until_done` never ended.
- **Cause.** The second look at the job counted any fork of the process as passing it on.
- **Fix.** That look asks only whether it was pickled or asked for its ID, which is all that 474 needed.
- **Test.** `test_a_later_fork_does_not_keep_a_skipped_job_claimed` in `test_loops.py`.
- **Cost.** A job that another thread first forked with after its loop had moved on was failed as skipped, which is [485](485-job-forked-by-a-thread-is-parked.md). That fix replaced this one.
