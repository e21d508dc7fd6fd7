# 3382. A move after finished scans freezes all nodes and passes `--memory`

- **Found by.** The tester of the fixes to the servers.
- **How it showed.** After 1,500 scans of a bag of 4 MB, a move took a node to 1,715 MiB, and others waited for 24 s.
- **Cause.** As in [3381](3381-finished-scans-slow-updates.md): one entry copied its batch for each view. Also, inherited views that were over the memory's bound went only one to a sweep.
- **Fix.** That of 3381. A sweep also drops as many abandoned views as the bound needs.
- **Test.** `leader.TestFewFinishedScansOfABagGetCopies`, `leader.TestInheritedViewsGiveUpTheirMemoryInOneSweep`.
