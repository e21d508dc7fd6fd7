# Taking tuples out of a full disk

**Problem.** Writes were refused early enough, but what followed used up the reserve. On disks of 1.5 GB, named takes left a node with 11 MiB,
and writes were still refused 40 s after `space empty`. Index builds took the reserve too. And 2,000 plain `shardline in`
of 1 MB left 1.9 GB in an empty space.

| Cause | Cure |
|---|---|
| Compactions of large records filled the disk, so that checkpoints failed | A compaction fails at a quarter of the reserve |
| A checkpoint of up to 256 MiB could never fit, and nothing is applied until it ends | Unsaved changes and the log are each held to a quarter of the free space |
| A deletion frees nothing until Pebble pushes it down | Every deleted range is swept: at once if room is short, and otherwise after a minute's rest |
| A dropped space's records shared tables with live keys, and ranges over 256 MiB were not swept | They get tables of their own, and there is no bound while room is short |
| Indexes were written whatever the room | They wait for 1.5 reserves |
| The command line names its takes, and a name keeps its tuples | It acknowledges them once they are printed |

Afterwards, all 121,400 tuples of 10 KB were taken by name with no refusal, and about 208 MiB was free before and after. Writes resumed after `space empty`.
Two look-ups on 79 million results left 224 MiB of 231, and the 2,000 takes left 0 MiB.

**Not built.** A named take could point at its tuples in a hidden bag, and so need no copy. That changes every count, walk and fetch of a space,
and would save only the room of one checkpoint. Small named takes still grow the store, since a record is larger than a small tuple.
So a leader refuses them in its last 32 MiB, which is better than a shard that can apply nothing, not even a drop.

**Still weak.** That refusal follows the leader's own disk, so a follower with a smaller disk can still fill, and stop applying until it is given room.
The call that reads a quota has not met a real one: the test machine's kernel has no quota format. Under a quota that it cannot see, a node has no reserve.
[Records and ballast](records-and-ballast.md) mends the follower and that quota.
