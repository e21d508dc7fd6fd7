# 900. Bad bits add up on half-full disks

- **Found by.** The tester of replication.
- **How it showed.** Three nodes had one bad bit each, in different shards, and up to half of all shards were lost.
- **Cause.** A salvage copied every sound shard to a second store, and gave up all of them if there was no room for that.
- **Fix.** The new store starts with hard links to the tables that pass their check, and a manifest that drops the others. Each shard is then compared with its original, and the differences are written. Pebble's `Excise` would not do, since it reads the bad table and removes the range from all levels. Nor would `Ingest`, which refuses compacted tables for their sequence numbers.
- **Test.** `store.TestASalvageKeepsEverySoundGroupAndWritesOnlyWhatTheBadTableHeld`, which replaces a test that required the loss.
- **Cost.** A salvage reads the store three times, and no longer writes it. Without hard links and without room, the node stops and loses nothing. As before, a bad block that several shards need, such as a table's index, costs this node all of those.
- **A wrong guess.** The first version listed tables with Pebble's `SSTables`, which fails if one is missing. The simulation's damaged disks caught that.
