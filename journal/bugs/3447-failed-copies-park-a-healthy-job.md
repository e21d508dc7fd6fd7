# 3447. Failed copies park a healthy job

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** Beside a worker that lacked the memory for it, a job of 100 s among jobs of 1 s was stopped three times and parked.
- **Cause.** A silent first run is given up after seven failed copies, for one try. The freed job then went to the small worker, for another.
- **Fix.** Only in part. A worker that has had the last copy too needs twelve failed copies, as one that has finished nothing does, since its machine may be the cause. Twelve are also needed if the first run's worker has a good record: it has finished jobs in their usual time, and has lost no long run since. Twelve copies take over 64 late ages, and at least four minutes, where seven take three late ages. With one healthy worker, a bad job on a hung machine so takes up to 32 times as long to be parked. Giving up is also free if the job has already paid a try for each earlier round, so a round costs one try, and a bad job is still parked after a bounded number. A healthy run is still stopped if it outlasts twelve copies, or seven on two small machines while its own worker has no record, and its job is parked if it outlasts as many doubling rounds as it has tries.
- **Tests.** The scripts "the failures of one worker say less than those of two" and "a round of failed copies costs one try and not two", and `sim.TestFailedCopiesSpareTheRunOfAWorkerWithAGoodRecordForLonger`.

## Why there is no whole fix

Two rules meet: no guess stops a healthy run, and with one healthy worker every bad job is parked. Take a worker of one slot whose run is silent, and another that finishes other jobs and fails each copy of this one. In [3014](3014-bad-job-on-a-hung-machine.md) the run hangs and the job is bad, so it must be parked at some time T. Here the run is healthy and lasts longer than T, and the other machine is too small. Until T every message is the same in both, so the healthy job is parked at T too. A rule can only choose T. With none, which is release 0.6, a whole fleet waits for ever, and that is worse than a restart or a job that `requeue` brings back.

Asking for twelve unless the first run's worker had lost other races was tried too. `TestSickFleet` then failed for several of its 60 seeds, whose bad jobs were not parked within 30 minutes, since a hung worker's other slot may hold only copies. None of these was built:

| Option | Verdict |
|---|---|
| The first run goes on while its job goes back to the bag or is parked, and may still finish | It was thought to be the whole fix, but only keeps the run. Its worker stays busy, so the small one gets every try, and parks the job within seconds. `wait` then ends with a parked job, and results appear after the campaign's end. Today the freed healthy worker starts again with twice the time. |
| Further failed copies cost tries, and the first run is stopped only at the last | That is a larger T again, 16 times as large with five tries. |
| Give up only a worker that is frozen, or has lost other races | Those are good signs, and the case of 3014 has both. A live worker of one slot on a dead file server has neither, so its campaign would never end. |
| Spare a run that uses processor time | This alone adds evidence, and would spare most real jobs. But a run that waits for a GPU may use none, one that hangs may spin, and a library cannot tell one handler's time from another's. |
