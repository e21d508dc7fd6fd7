# 3017. Workers left during a pause, and stopped their running jobs

- **Found by** the tester of saves.
- **How it showed.** Six of 14 workers exited, and handed their jobs into the paused bag.
- **Cause.** The slots that a pause keeps idle counted as room for those jobs.
- **Fix.** A loop that has leave to go first asks whether its bag is paused, and stays if so.
- **Tests.** `TestSpareWorkersLeaveOnlyAtTheEndAndHandTheirJobsOn` in `test`. It and one other had used a pause to keep idle slots from claiming, and now use a rate.
- **Cost.** A worker that had begun to leave before the pause still hands its jobs back.
