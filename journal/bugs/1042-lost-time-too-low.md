# 1042. Lost time is far too low

- **Found by.** The tester of the dashboard.
- **How it showed.** It read under 2% where half the time was lost to a killed or frozen worker, to jobs that were taken back, or to a batch's failures. Just after a reload it read 100% for a true 25%.
- **Cause.** A steady worker was silent for a minute while its runs aged. Only a handler's error counted as waste. The page charged a whole run to the seconds that it had seen.
- **Fix.** A worker also reports when its runs' mean age has changed by 5 s, and counts every run whose results are not stored. A node takes 80 s of silence for a freeze. The page charges the part of a run that it has seen, by the median length.
- **Not chosen.** Adding the time since the last report at a worker's death would charge a worker of short jobs a minute of finished work.
- **Cost.** A worker of long jobs reports every 10 s, and not every 60. Up to 10 s of a killed run still go uncounted.
- **Test.** `TestEveryRunWithoutAResultIsLostTime`, `TestAFrozenWorkersTimeIsLostOnce` and `TestAFleetsFiguresCoverWhatThePageHasSeen`.
