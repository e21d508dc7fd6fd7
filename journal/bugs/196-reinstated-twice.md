# 196. A returning folder could take two places in one shard

**Found by** the fixer of bug 1, from a suspicion of the reviewer of replication.

**How it showed.** A node was replaced by an empty folder while it drained, and its real folder was then started at a dead node's address. The catalog listed it twice among a
shard's three voters, so the dead node's replica was never rebuilt.

**Cause.** A folder that returns gets its place back from whoever has its address. A draining member never hands its places over, so it still had its own.

**Fix.** The catalog's leader drops such a reinstatement. The folder votes until its replicas have moved, as at any other address. What a logged change does is unchanged.

**Test.** `cluster.TestAReplacedFolderAtADeadNodesAddressTakesNoSecondPlaceInAShard`.

**Cost.** None.
