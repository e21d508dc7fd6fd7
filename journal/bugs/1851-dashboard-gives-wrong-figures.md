# 1850 to 1856. The dashboard gives wrong figures

All were found by watching campaigns in a browser.

| Bug | Cause | Fix | Test |
|--:|---|---|---|
| 1850 | A failed read of a score replaced its numbers with none. | It keeps the last ones, and says that they are not up to date. | `TestAScoreOutlastsFailedReadsAndAVisitToAnotherSpace` |
| 1851 | The time left ignored the ages of running jobs. | [One estimate at the node](../operations/time-left.md). | `TestTheTimeLeftIsAboutRightOrLeftOut` |
| 1852 | At least 32 lengths of quick jobs outlasted any pause. | Three far slower jobs in a row, which began when the others had ended, replace the lengths. A page that has seen the bag end and fill again ignores the old ones at once. A page that has not cannot tell the first slow jobs from hung ones, and neither can `status`. | `TestNewWorkReplacesTheLengthsButStragglersDoNot`, `TestASlowBatchAfterAQuickOneHasItsOwnLengths` |
| 1853 | A job that was taken back ran on, and counted as busy until its end. | Such a run is now stopped, which reports its time as lost. | `TestEveryRunWithoutAResultIsLostTime` |
| 1854 | A dead worker counted for as long as its claims lasted. | A listing asks the gateways whether a bag's workers are connected. | `TestThePageAndTheStatusHaveATimeLeftUntilTheLastWorkerDies` |
| 1855 | Only the scores that had just been read were kept. | The others keep their past, unseen. | As for 1850 |
| 1856 | Four small faults of the page. | Only waiting jobs that can be claimed ask for a worker. The choice of space can shrink. A parked job's divider is below it. The second and third lines of a plot are dashed. | `TestOnlyJobsThatCanBeClaimedAskForAWorker`, `TestALongSpaceNameFitsAPhone` |
