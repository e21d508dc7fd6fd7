# 1046. Counts of workers, job lengths and warnings are wrong

- **Found by.** The tester of the dashboard.
- **How it showed.** The first workers never came, workers vanished for 10 s at a restart, and their card lost its past. The median stayed at 1.2 s after 80 s of longer jobs. A failing campaign lost its warning. There were eight smaller faults.
- **Cause.** The page counted only differences between samples of a fleet that the nodes knew. A worker told a new node of itself at its next turn. Lengths faded only after 8,192 jobs. `retries` counted only while nothing was claimed.
- **Fix.** A new fleet starts from nothing, and a forgotten one stays. A worker reports within a second of connecting. Over 64 lengths also fade every 5 s. `retries` warns until a finish is seen. Sums are exact, left-out cards are counted, and tables show that they scroll.
- **Reworded only.** A bag that was cancelled before any claim has no row after a restart, and the page no longer says that there never was a tuple. The plot of lengths says that it runs from claim to finish. After a restart, the error of a worker that hands every job back is still not the program's own.
- **Test.** `TestAFleetsFiguresCoverWhatThePageHasSeen`, `TestLengthsFollowSlowJobsAfterManyQuickOnes` and `TestFailedAndCancelledJobsKeepTheirWarnings`. The changes of style and the report after a move have none.
