# 3014. A bad job on a hung machine is never parked

- **Found by.** A tester of long jobs.
- **How it showed.** Its copies failed ever more seldom, and the fleet waited for ever.
- **Cause.** A copy's failure never counted, and never ended the first run.
- **Fix.** After enough failed copies, a first run that has saved nothing meanwhile is given up, at the cost of one try. Ordinary runs then park the job. See [the design](../jobs/a-copy-only-helps.md) for why the copies' failures do not count as tries.
- **Tests.** The script "a silent first run is given up once many copies have failed", and `sim.TestSickFleet` with the planted bug `bad-job-stays-with-a-hung-holder`.
