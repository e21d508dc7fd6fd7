# 280. Workers' reports replaced the cause in the dashboard's groups of parked jobs

- **Found by.** The tester of the later fixes of workers.
- **How it showed.** Thirty jobs with one error made thirty groups. It came with the fix of 244.
- **Cause.** A group is named by an error's first and last lines, and the last had become the worker's report, which differs for each job.
- **Fix.** The summary leaves that line out, as it does the host's.
- **Test.** `dashboard.TestAWorkersReportIsNoPartOfAnErrorsSummary`.

The reports have since been [replaced](../workers/verdicts.md), with their tests.
