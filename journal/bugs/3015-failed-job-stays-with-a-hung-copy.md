# 3015. A job whose last try has failed stays with its hung copy

- **Found by.** A tester of long jobs.
- **How it showed.** The job was neither parked nor copied again.
- **Cause.** It was parked only when its last claim ended, and a job that was out of tries got no further copy.
- **Fix.** The last try parks the job and ends both claims. A first run whose copy has saved uses up no try, so a job that advances is not parked by a run that it has left behind.
- **Tests.** The script "the last try parks a job, and ends both its claims", and `TestTheLastTryParksAJobAndStopsItsCopy` in `test/`.
