# 3381. Finished scans make updates 5 to 25 times slower

- **Found by.** The tester of the fixes to the servers.
- **How it showed.** After 926 finished scans, 60 updates a second against 504, for ten minutes.
- **Cause.** The fix of [3149](3149-lost-last-page-loses-its-scan.md) kept up to 4,096 served views, and an update copies its tuple for each.
- **Fix.** From 10 s after their last page, only the latest 16 served views of a bag stay (`walks/views.go`). So a new leader, which cannot tell which views are served, inherits few.
- **Test.** `leader.TestFewFinishedScansOfABagGetCopies`.
- **What is left.** The view of an older finished scan goes, and its leader keeps [only its last page](3149-lost-last-page-loses-its-scan.md#behind-many-later-scans). As in 0.6, the scans of the last 10 s all get copies, and those that an election finds stay for ten minutes unless memory is short.
