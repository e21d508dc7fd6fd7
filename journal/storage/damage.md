# Failing and damaged disks

**Problem.** Two outside checks lost a whole cluster. One failed sync of Pebble's manifest on each of three nodes destroyed all three
stores. And two flipped bits, in different shards on two nodes, stopped every shard, because any damage cost a node its identity and all its replicas.

## Failed calls

Pebble calls `Fatalf` when its manifest fails, and ours returned. The ingest then deleted its tables, which the manifest already listed.

| Option | Outcome |
|---|---|
| Exit in `Fatalf` | Safe, but the simulation and the tests run many nodes in one process. Not tried. |
| Refuse every change to the files once the store has failed | Passed the outside check. Failing each call in turn then showed that `pebble.Open` never returns: it waits for a flush that is retried for ever. |
| Also hide failures of the manifest from Pebble | `Open` could still fail later, on its `OPTIONS` file. It leaves a compaction running on a closed cache, which panicked in the simulation. |
| Hide failures of every file but tables | Chosen (`store/guard.go`). The store stops, Pebble goes on against files that no longer change, and it closes in good order. |

The wrong guess was that one guard would do. Both later faults were found only by failing every call of a start, so that test stays exhaustive.

## Damage

| Option | Outcome |
|---|---|
| Delete the damaged group's keys | Groups share tables. A range deletion leaves the bad block, and a compaction that meets it fails for ever. `Excise` reads the table's edges. Rejected from reading Pebble's source. |
| Copy what is readable to a new store | Chosen. It needs no guess at which group a block belongs to, and covers bad blocks, missing tables and a bad manifest alike. It costs one copy of the store, while the node is down. |
| Treat the replica as never having been there | Raft's safety already allows that, but two such replicas of three elect nobody. The headers of all groups share one block, so one bit can take every group of a node. |
| Keep its log and its vote | Chosen for a damaged store. The log is sound, so the replica has broken no promise. One sound store then repairs any number of others. It needs the checkpoint's header from outside the store, hence `data/headers`. |

The log's records each have a salted checksum, so the sound ones can be found behind a bad one. Whose record was lost cannot be known, so every
replica of the node is vouched for, as after a rollback. Treating the damage as only a rollback was rejected: with the same entry damaged in the two
logs that hold it, the third replica would have been elected without it, in silence. A replica that knows it lacks entries therefore has no vote.

A leader of version 1 sends a snapshot only to a node that says it has no replica, so a stateless replica says that to such a leader. With two
released nodes and one new one whose store was deleted under load, 7 groups were repaired in 12 s.

## Random bits on real nodes

Three nodes took writes, and in each round two were killed and had one bit flipped in a table, manifest, options file, log segment or small file.
One run passed 49 rounds with all 784,000 tuples. The other stopped one shard in round 12: a bit from an earlier round had lain unread in the third
node's table, so all three of that shard's stores were damaged. It gave no wrong answer, and `status` named the cause.

## Looking for damage

That stopped shard is why each node now checks its tables' checksums, 20 MiB every 5 s, with at most one pass in 10 minutes. Reading through
Pebble's iterators was rejected unmeasured: it would skip filters and shadowed blocks, trust cached ones, and evict what searches need.
The loop starts a step at fixed ticks and learns nothing from it, so a simulation still repeats whatever tables Pebble has made.
The run with random bits was not repeated.

## A sound store behind the kept log

Let one node be away while the others take writes, and then let both their stores be destroyed. What is left is the old store and two logs.
With tuples that are put and taken, a log that holds all those writes grows without bound, so the nodes release it. This is bug 242.

I first wrote that no bounded disk can close it, since the net change would be a second store, which the same fault destroys. A tester who wrote none of it refuted that: the promise assumes sound logs.
So a replica now writes its checkpoint into the log's folder once half of the log's bound is used, and renews it as the log turns over (`consensus/kept.go`, tested in `kept_test.go`).

| Choice | Why |
|---|---|
| A stateless leader sends the file to the sound replica | Restoring its own store from it would need a second path through a start, and a crash in between would leave a checkpoint before the replayed log. |
| Start at half of the bound, and hold back no log | Waiting for the file would break the promised bounds on the log. |
| Give up the files when the disk gets full | Otherwise one dead node would stop writes sooner than it did. |

The first case of 242 passes, and so do 12 seeds of the simulation's "the only sound store lags" with an absence of ten times `--log-size`.

**Cost.** None until a replica lags by half of the log's bound, which is 1 GiB by default. With one node down, `--log-size 8MiB` and 76 MiB stored, 400 MB of tuples that were put and taken
made a node write 1,669 MiB in place of 471, and took 29.9 s in place of 23.7. That is one run each, on a busy machine.

**What stays open** has [its own file](../open/242-no-room-for-a-kept-snapshot.md).

## Still weak

- Pebble takes a bad record in its manifest for a torn write. If the tables from before it are still there, it opens that older state and
  deletes the later tables. The replicas are repaired all the same, but that store is not set aside.
- A salvage copies the whole store for one bad block, and drops its indexes. It was not timed on a large store.
- Only the store's tables are checked while idle, and through the page cache. The log and the small files are checked at a start.
- Damage to the log's very last batch looks like a torn write, and counts as a rollback of the groups that it hit. Only a lone node keeps a [receipt](receipts.md).
- A sector that fails every read with `EIO` stops its node and is not taken for damage, since a passing fault on all nodes would then discard sound data.
