# 3321. A worker that panics and is restarted parks good jobs

The tester of the clients found 20 of 40 good jobs parked beside a healthy worker, when a supervisor kept starting one that panicked.

**Cause.** From a job's fourth such panic, each cost a try, whatever other workers did. Python's `jobs` had the same mistake: a failure that ended the program always cost a try.

**Fix.** Such a failure is free while another worker may yet do the job. No process lives to see a streak, so the job's mark names the campaign's counts, and an unchanged mark shows that nobody has finished a job since.

| Option | Verdict |
|---|---|
| Never count it | A bad job that is left last would kill new workers for ever. |
| Count it only while no other worker holds a job | A fleet that dies slowly of bad jobs always holds some. |
| Count it only while few jobs are left | Workers of several slots meet many bad jobs before their first success, and those would never be parked. |
| **Count it if the worker is alone, or nobody has finished a job since and no run is far longer** | Chosen. |

A broken worker that is alone still parks jobs in the end, since nothing tells it from jobs that are all bad.

Many broken workers that stood ahead of an idle healthy one also parked the last jobs. The first simulation showed that, and was then wrongly changed so that the healthy worker looked for a job 500 times as often as the others. Both simulators now serve idle slots in the order in which they began to wait, and count them as a real census does. A mark counts the claims that were waiting when it was made, and the job is passed over once for each before a failure counts. A bad job that is left last so ends each idle worker once more, unless one of them has finished a job.

A good job that has lost a try can also lose the rest to a restarted broken worker, while the healthy one is in a long run. The case is `bugs/reported/left/3321_restarted_worker_parks_a_job_that_failed_once.py`. No rule can spare it and keep [3460](3460-bad-job-kills-restarted-workers.md) fixed. There a bad job has lost a try, and healthy workers die of it at their first job beside a long run. The cluster and each new worker see the same claims, failures and counts in both, until the long run ends. A verdict before then is wrong in one of them, and waiting for it lets one job kill workers for hours. The parked job keeps its state, and `requeue` brings it back.

**Test.** `TestARestartedWorkersPanicsParkNothingWhileAnotherWorks`, `test_restarts.py`, and the rows of `verdicts.json` with `restarts_ms`.
