# 286. An earlier batch's reports made a later batch's healthy workers exit with 4

- **Found by.** The tester of the later fixes of workers.
- **How it showed.** A batch that ended with 6 bad jobs failed only while an earlier batch's jobs were parked.
- **Cause.** Workers added up the doubts in all parked jobs' errors.
- **Fix.** A worker looks only for the jobs that it has failed itself. Old parked jobs also no longer hide that others have finished a broken worker's jobs. See [the design](../workers/verdicts.md).
- **Test.** `TestAWorkerThatParksItsLastJobsIsNoSuccess`, and the rows about old parked jobs in `testdata/scenarios/verdicts.json`.
