# 281. Old counts excused a broken fleet, which parked healthy jobs and exited with 0

- **Found by.** The tester of the later fixes of workers.
- **How it showed.** Three workers parked 40 healthy jobs and succeeded, after an earlier batch's bad jobs or a 4 s outage.
- **Cause.** The count of "explained" jobs was tied to no job, so it excused any later failure.
- **Fix.** The reports are gone. Evidence is about single jobs, and a streak says nothing once one of its jobs has been finished. See [the design](../workers/verdicts.md).
- **Test.** The rows about old parked jobs and outages in `testdata/scenarios/verdicts.json`, which `health.TestVerdicts` and Python's `test_verdicts.py` play.
- **Cost.** Cluster version 3 has one more ending, and a job that is passed over gets a note.
