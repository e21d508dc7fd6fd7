# 1424. A cancel beside a dead shard stops at groups and retried jobs

- **Found by.** The fixer of [1420](1420-cancel-starts-last-jobs.md), as what that fix left.
- **How it showed.** A cancel left the jobs of every live shard that had a note, until a silent shard returned.
- **Cause.** Removing members might have started a last job on the silent shard.
- **Fix.** With the fix of [3136](3136-cancel-starts-last-jobs-of-delayed-members.md) the order is free, so a cancel that begins at version 7 waits for no silent shard. The single takes of the libraries of release 0.5 still do.
- **Test.** `sim.TestACancelStartsNoLastJobThatItMatchesWhileThatShardIsDown`. It replaces a test that required the members to stay, and requires instead that no last job starts once the shard is back.
