# 30. A worker that broke parked most of a campaign, and exited with 0

**Found by** a reading of the journal and the manual's history.

**How it showed.** A licence expired after 60 of 600 jobs. The other 540 were parked, and `work --until-done` succeeded.

**Cause.** A lone worker could park 100 jobs plus 10 for each that it had run, and nothing looked at how its last streak ended.

**Fix.** The allowance is 100 plus a tenth of the runs. That alone would stop a healthy worker which has passed over 500 bad jobs and comes back to them, so the worker remembers
the jobs that failed before a later success, and may park those. A loop that ends with more than 7 other new jobs failed is broken.
A first version let any success count, but a long job that got its licence in time finishes after the others have failed. Only a job that started later counts.
Bad jobs at the very end of a file look the same, and now get that error too. Four existing tests expected success there, and now expect the error with the same jobs parked.

**Tests.** `TestAWorkerThatParksItsLastJobsIsNoSuccess`, "a worker that breaks after a tenth" in `health.TestVerdicts`, and Python's `test_a_loop_that_parks_its_last_jobs_raises`.

**Cost.** A long run of bad jobs at the end stops a lone worker, where it used to be parked.
