# 1374. A worker ends as idle while its own claim brings a job

- **Found by.** `test_an_outage_is_not_idleness`, on a busy machine.
- **How it showed.** After an outage, `work` with an idle time-out ended without running the waiting job.
- **Cause.** By reading, its claim took the job just before its probe, whose "none" it heeded first.
- **Fix.** A spell that began beside a waiting job is followed by a whole new one.
- **Test.** `test_a_worker_is_not_idle_while_a_job_that_it_saw_is_on_its_way`.
