# 266. A plain vouch shut out nodes that shards needed

**Found by** the tester of the fix of [93](93-copied-cluster.md).

**How it showed.** Three of five folders moved to new disks and were vouched for. The other two nodes came back as strangers, and 3 of 8 shards stayed down.

**Cause.** A majority of all holders could found a branch, though some groups had no majority in it.

**Fix.** Each group needs a majority of its voters among the founders, or else `--accept-loss`. Otherwise `node vouch` fails and says so.
Letting late nodes follow the branch was rejected: they may be a rehearsal's originals, with a later history.

At first a refused node remembered the operator's word, which lost data ([302](302-refused-vouch.md)). Now no word is needed: folders that keep their addresses and memory folders go on once one unmoved node answers,
unless their mirrors show that they are older. That was already so for one such folder ([267](267-moved-beside-dead-node.md)).

**Tests.** `cluster.TestVouchingForMovedFoldersDoesNotShutOutNodesThatShardsNeed`, `TestMovedFoldersThatAreKnownToBeOlderDoNotGoOnWithAThirdThatLags` and `TestCopiesWithMirrorsOfTheirOwnAreNotTakenForMovedFolders`.

**Cost.** No shard serves until one of the missing nodes is back or the loss is accepted. In 0.2 some did. `identity` has the key `memory_dir`.
