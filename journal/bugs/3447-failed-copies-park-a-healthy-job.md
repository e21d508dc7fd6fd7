# 3447. Failed copies park a healthy job

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** Beside a worker that lacked the memory for it, a job of 100 s among jobs of 1 s was stopped three times and parked.
- **Cause.** A silent first run is given up after seven failed copies, for one try. The freed job then went to the small worker, for another.
- **Fix.** Only in part. A worker that has had the last copy too needs twelve failed copies, as one that has finished nothing does, since its machine may be the cause. With one healthy worker, a bad job on a hung machine so takes up to 32 times as long to be parked. Giving up is also free if the job has already paid a try for each earlier round, so a round costs one try, and a bad job is still parked after a bounded number. A healthy run is still stopped if it outlasts twelve copies, or seven on two small machines, and its job is parked if it outlasts as many doubling rounds as it has tries. The shard then sees the same events as in [3014](3014-bad-job-on-a-hung-machine.md), where the first run must be given up. A whole fix would let the first run go on while its job is parked, and accept its finish.
- **Tests.** The scripts "the failures of one worker say less than those of two" and "a round of failed copies costs one try and not two".
