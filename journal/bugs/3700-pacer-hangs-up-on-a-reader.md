# 3700. A node hung up on a client that was reading its large replies

- **Found by** CI, where `server.TestDifferentLargeRepliesThatDoNotFitAreEachDeliveredOnce` failed once.
- **How it showed.** One client took 80 tuples of 1 MB from a node of 128 MiB, and was counted as a slow reader. It reconnected and lost nothing.
- **Cause.** The pacer took a second with no change in a client's unsent bytes for a stall. It dated the last change by the start of the turn, and counted bytes that the node itself had yet to write. In that test, turns take up to 3.5 s on a busy machine. So a reply that was staged at the end of such a turn looked seconds old in the next, unless its writer was quicker. This is read from the code and from the times of replies: the race itself did not recur in 40 runs. A client that did pause for a second was hung up on every time, even if it was the only one.
- **Fix.** The pacer reads the clock, and counts only bytes that the kernel has refused. It hangs up only while another client needs the room. The socket's own limit of 10 s stands.
- **Test.** `server.TestAClientThatPausesIsHungUpOnOnlyForAnothersSake`, which fails without the fix. The old test is unchanged.
- **Cost.** A lone client that has stopped reading keeps a sixteenth of the node's memory for up to 10 s, or while it holds a claim, until somebody else needs it.
