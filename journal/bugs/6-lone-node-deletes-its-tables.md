# 6. A lone node deletes its tables after one bad bit, and says that it did not

**Found by** a reading of the journal, the closing notes and the manual's history.

**How it showed.** With `--replicas 1`, 5 of 20 flipped bits in the store's manifest made the node delete tables, once all of them. It then printed "the data folder was left as it is".

**Cause.** Pebble takes a damaged manifest for one that ends early, opens that older state, and deletes the tables that it does not list. The node compared the store with its log only afterwards.

**Fix.** Every start first reads the store without writing (`store.Inspect`). A node that cannot repair itself then makes the usual comparison with the log, on a log that is never started
(`consensus.CheckStore`), and refuses unless the two hold everything, up to what `data/headers` records. An older store that the log brings up to date has lost nothing, and is used.

A node with other replicas deleted such tables too, although the others might be gone. If its store is behind `data/headers` and has unlisted tables, it now links all the store's files
into a `set-aside-…` folder first. That stays until the node has its replicas again.

**Tests.** `cluster.TestALoneNodeWithADamagedManifestServesEverythingOrChangesNothing` and `TestTablesThatADamagedManifestOmitsAreKeptUntilTheRepair`.

**Cost.** Every start opens the store twice, and a node with `--replicas 1` reads its log twice.
