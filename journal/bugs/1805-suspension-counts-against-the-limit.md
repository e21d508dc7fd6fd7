# 1805. A suspension counts against the time limit

- **Found by.** Other systems' bug reports.
- **How it showed.** With one try, a stop of 20 s parked two jobs of 3 s.
- **Cause.** The limit ran by the system's clock. The cluster also counted a try when a frozen worker's claim passed the age that backs that limit up.
- **Fix.** The limit runs by [a clock that leaves such gaps out](../workers/sharing-a-machine.md#suspension). The cluster counts a loss, as for a worker that has died.
- **Test.** `cli.TestASuspensionDoesNotCountAgainstTheTimeLimit`, `leader.TestABackstopCostsNoTry`.
