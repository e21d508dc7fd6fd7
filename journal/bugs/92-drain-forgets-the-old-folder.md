# 92. `node drain` and `node remove` exited with 0 while shards needed the machine

**Found by** the tester of the operator's tools.

**How it showed.** A node that was being retired came up once without its disk. A drain then succeeded at once, with the only copy of 32 shards on that machine. A removal
succeeded halfway through the move, after the real folder had got its place back.

**Cause.** The commands followed one member's ID, but their promise is about a machine, and a machine that has lost sight of its disk has had two members.

**Fix.** They wait for every folder that has replaced, or been replaced by, another at that address. Removing a replaced folder by its ID fails while its successor is still a member.
`status` no longer calls such a node drained, and says to keep the old folder while shards count on it.

**Tests.** `cluster.TestADrainWaitsForTheFolderThatAnEmptyOneReplaced`, `TestARemovalWaitsForTheFolderThatComesBack` and `TestRemovingAReplacedFolderDoesNotFreeItsMachine`.

**Cost.** None.
