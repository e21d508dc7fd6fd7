# 331. An export whose reader paused for 5 s was lost to a large move

**Found by** the tester of clients and connectors.

**How it showed.** `export` wrote 29,504 of 300,000 rows and failed with `scan_lost`.

**Cause.** Since bug 258, a move dropped any view that had not been read for 3 s, because the leader could not tell a pause from a reader that had gone.

**Fix.** The gateway can. Twice a second it names the unfinished views of each connected client, with the call `Readers`, and the leader counts that as a sign of life.

**Tests.** `gateway.TestAScansViewIsReportedUntilItEndsOrItsClientLeaves` and `leader.TestAMoveWaitsForAPausedScanWhoseReaderIsConnected`.

**Cost.** Those calls, from cluster version 3 on. A program that leaves a scan unfinished and stays connected, or one over HTTP, can hold a move that fills the views' memory up for 20 s, once.
