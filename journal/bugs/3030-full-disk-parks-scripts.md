# 3030. A full disk or a quota parked healthy scripts

- **Found by** the tester who audited long faults.
- **How it showed.** A script with `set -e` called `shardline out` or `save --wait` while the disk was full for 30 s. Each exit cost a try, and the job was parked.
- **Cause.** An exit code never reached the table of the cluster's errors, of which there were also several that differed.
- **Fix.** There is one table, `errcode.IsTrouble`. A job's client [tells its worker](../workers/whose-fault.md) of each such error before the program hears of it, and the loop excuses that run.
- **Tests.** `TestAQuotaCostsAScriptNoTry` and `TestTroubleExcusesOnlyTheRunThatMetIt` in `cli`, and `test_a_run_that_has_met_a_quota_costs_no_try`.
- **The same mistake elsewhere.** A persistent child whose start failed at a quota or in an outage ended its worker as broken. It is now started again (`TestAChildThatCannotStartAtAQuotaEndsNoWorker`).
- **Cost.** A bad job that meets trouble in every run is not parked until the trouble ends.
