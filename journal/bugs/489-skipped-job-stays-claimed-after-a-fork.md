# 489. A skipped job stayed claimed if a fork and then another job came within its lease

- **Found by** the tester of the fix of 478. Release 0.2 has it too.
- **How it showed.** A loop skipped a job, its pool replaced a worker, and the next job arrived. `until_done` never ended.
- **Cause.** The next job freed the skipped one, whose finalizer counted any fork since its claim as passing it on.
- **Fix.** That of [485](485-job-forked-by-a-thread-is-parked.md), since the finalizer and the loop now ask the same question.
- **Test.** `test_a_later_fork_does_not_keep_a_skipped_job_claimed` in `test_loops.py`, with a later job.
- **Cost.** None of its own.
