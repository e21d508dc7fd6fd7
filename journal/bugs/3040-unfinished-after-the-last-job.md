# 3040. A worker that finished the campaign in its grace said that it was unfinished

- **Found by** the tester of worker loops.
- **How it showed.** After SIGUSR1 it stored the last three jobs, and exited with 3.
- **Cause.** The loop looked for the end after a limit and after leaving early, but not after a notice.
- **Fix.** It looks then too, if it has had a job.
- **Tests.** `TestAWorkerThatFinishesTheCampaignAfterItsNoticeSucceeds` in `test`.
- **Cost.** One count at the end of a worker that has notice. In an outage that takes up to 10 s of its grace.
