# 1822. A job that was taken back runs on

- **Found by.** A trial as a chemist would use the product.
- **How it showed.** A hung job was taken back and finished elsewhere, but `work --until-done` did not end.
- **Cause.** A worker learnt of a loss only from the refusal of its finish.
- **Fix.** [Its node tells it](../workers/stopping-lost-runs.md), and it stops the run.
- **Test.** `cli.TestWorkStopsARunThatHasLostItsClaim`, `test/lost_runs_test.go` and `sim.TestLostRunsAreStopped`.
