# 3700. A node hung up on a client that was reading its large replies

- **Found by** CI, where `server.TestDifferentLargeRepliesThatDoNotFitAreEachDeliveredOnce` failed once.
- **How it showed.** One client took 80 tuples of 1 MB from a node of 128 MiB, and was counted as a slow reader. It reconnected and lost nothing.
- **Cause.** The pacer took a second with no change in a client's unsent bytes for a stall, even if that client was the only one. A reader that was starved for a second was thus hung up on. So could one that was not, since the pacer dated the last change by the start of the turn, and counted bytes that the node itself had yet to write. Which of these happened in CI is unknown, since the old test passed about 40 more runs.
- **Fix.** The pacer reads the clock, and counts only bytes that the kernel has refused. It hangs up only while another client needs the room. The socket's own limit of 10 s stands.
- **Test.** `server.TestAClientThatPausesIsHungUpOnOnlyForAnothersSake`, which fails without the fix. The old test is unchanged.
- **Cost.** A lone client that has stopped reading keeps a sixteenth of the node's memory for up to 10 s, or while it holds a claim, until somebody else needs it.
- **A lead.** The test's takes stop for up to 3.5 s after every 16, which is not the pacer's doing. They wait for a checkpoint, each of whose blocks of 1 MB waits 200 ms for the collector in vain. Only a node of under 256 MiB makes such blocks wait.
