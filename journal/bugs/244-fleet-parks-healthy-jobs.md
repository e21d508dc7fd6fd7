# 244. Workers that shared a broken licence parked the healthy jobs, and all exited with 0

**Found by** the tester of the fixes of workers.

**How it showed.** Twenty workers parked 60 of 100 jobs. After 60 bad molecules, two workers parked 160 healthy jobs.

**Cause.** Each worker judged the end by its own failures, and guessed that others knew ten bad jobs for each that it knew.

**Fix.** A worker ends the error of each job that it parks with a report: how many first tries its streak has cost, and how many jobs it passed over before a success.
A worker that ends in doubt adds up the reports (`health/reports.go`), in place of the guess. Counts under 3 are left out, or scattered bad jobs would add up in any large fleet.
So a fleet in which hardly any worker fails 3 new jobs still succeeds, as does one whose workers never see each other. The jobs are parked either way.

**Tests.** `health.TestAFleetThatParksHealthyJobsIsNoSuccess` and Python's `test_fleet_reports.py`.

**Cost.** One more line in some parked jobs' errors, and one scan of the parked jobs by each worker that ends in doubt.

The reports have since been [replaced](../workers/verdicts.md), with their tests.
