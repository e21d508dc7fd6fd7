# 1033. A job's history has the wrong memory or time, or lacks most of a preempted batch

- **Found by.** The testers of campaigns and of worker loops.
- **How it showed.** A program's 400 MiB were recorded for a later job that crashed. One of a stopped batch's ten jobs had a record. A job's time included its wait for a parameter.
- **Cause.** A living child was measured without its programs, and a dead one with all that it had ever run. The first job of a batch answered for its end, and the others went back as if unstarted. The clock had started before the reads, which an earlier fix had mended.
- **Fix.** The worker samples a child's programs, and Python tells it the kernel's largest peak, which belongs to a job if it rose meanwhile. The peak at an exit counts only if no earlier program can have caused it. Every job of a run that is cut short gets a record.
- **Test.** `test_the_memory_of_a_program_counts_for_the_job_that_ran_it`, `TestEachJobOfAStoppedBatchHasARecord` and `TestARecordLeavesOutTheWaitForARead`.
- **Limit.** The kernel keeps one peak for all of a process's programs, and cannot reset it. So a brief peak below an earlier one may be missed. A new child for each job would be exact, but would load its models each time.
