# 341. One node that could not write a checkpoint kept its leaderships, and no backup could be taken

**Found by** the second tester of the operator's tools.

**How it showed.** Another program filled one disk of three. `backup` failed after 30 s, and that node still led two of eight shards.

**Cause.** A failing checkpoint counted only once the store had a backlog, and a full disk refuses the writes that would make one. A backup needs a checkpoint on every leader.

**Fix.** While its last checkpoint has failed, a node resigns as a slow one does, and gets no leaderships. If no other can take over, it goes on leading.
Calling it stuck would not have been enough: that hands over only to a follower that is ahead, and it keeps newcomers unready.

**Test.** `cluster.TestANodeThatCannotWriteACheckpointDoesNotHoldUpBackups`.

**Cost.** One failed checkpoint moves the node's leaderships, and they come back a few seconds after the next good one.
