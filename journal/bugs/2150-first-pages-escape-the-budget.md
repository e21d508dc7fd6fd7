# 2150. The first pages of scans escape the turn's budget

- **Found by.** Four tests of the leader's budget. They had run only at cluster version 3, and failed once that was no longer served.
- **How it showed.** A thousand scans that began together all copied their first page in one turn, whatever the pace.
- **Cause.** A page was charged as it was answered. From version 4 on, the first page of a longer scan is answered only once its view has been logged.
- **Fix.** It is charged as soon as it is filled (`leader/scan.go`).
- **Test.** `TestPagesWaitForTheirPaceBeforeTheyAreMade`, `TestADrainYieldsOnlyWhileTuplesAreWritten`, `TestFlushingAgainDoesNotRenewTheBudget` and `TestLongTurnsGiveBulkWorkMoreBudget`.
