# Large values

## The problem

A chemist's first real screen had a model of 100 MB and poses of up to 20 MB. A pose was docked five times and then parked, since no tuple could hold it.
Chunks made by hand worked, but two crashes left 60 MB behind for one pose. A path in the tuple needs a shared disk, and a job that runs twice overwrites the file that counted.

## The design

[The manual](../../docs/guides/large-values.md) has the behaviour, and [the formats](../../docs/internals/formats.md) the records.

- A value has one record, on its **home** shard. A job's value has its claim's shard as its home, so the log entry that ends the claim also stores or dooms it. A finish carries nothing extra, and a shard without open puts pays one length check.
- Pieces of 256 KiB go round the 64 shards that follow the home. So one value uses every node, and no shard's log gets more than a piece at a time from it.
- A doomed value's leader has each shard drop its pieces, and only then forgets it. A piece that was still on its way would then stay for ever. So a drop also leaves a **fence**: the lowest serial that is open at that home, and a list of closed ones above it.
- A put whose client is silent for 30 s is given up. Its client notices, and starts again if it can.
- A reference has the space, home, serial, size and SHA-256. Readers check the hash, and the cache is named by it. The serial keeps equal bytes apart.
- In the store, pieces are **bulk records**, behind all other keys and in the order of their arrival, so compactions seldom copy them. They take their numbers from the tuples' counter. I first keyed them by value, and then each partial snapshot repeated all of them.

`models/values.pml` holds in 169,371 states, and each of its six broken variants fails. The simulation has `TestLargeValues`, and the fault check the workload `values`.

## What I turned down

None of these was built, so they have no figures.

| Option | Why not |
|---|---|
| Pieces as tuples, all in the client | Open patterns, counts and exports would show them, and nobody cleans up after a killed client. |
| A commit record among the finish's results, and a sweeper | The record crosses shards by the outbox, so a result could be read before its value. The sweeper cannot tell a slow job from a dead one. |
| A hidden claim that owns each put | It holds up `wait`, unless every count learns to skip it. |
| All pieces on the home | No fence is needed, but a 64 GiB value makes one shard huge, and a job's pose fills the log of the busiest shard. |
| Drops by the outbox | An outbox waits for a full disk, and deleting is how a user frees one. |
| Shards ask the home about their pieces | Every shard would poll for ever, for values that are fine. |
| One write for a small put | A put whose answer never comes could leave a stored value that nobody knows of. |

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide bags, priorities | The home is the claim's shard, whichever part and priority that is. | `TestValuesOfAWideBagsJobsOutliveTheTuplesThatNameThem` |
| Moves, `cancel`, a cap | They change tuples only. A dropped tuple's value stays until it is deleted. | The same |
| An emptied space | Its values and open puts go with it. | `TestEqualBytesAreDeletedSeparately` |
| A full disk | Pieces are refused, and a job's put waits. Deleting works. | `TestAFullDiskRefusesPiecesAndStillDeletesValues`, which does not cover the waiting |
| A backup | It has the stored values, and those of running jobs. | `TestARestoreKeepsValuesAndThoseOfRunningJobs` |
| A restricted token | It needs the value's space, also for a cached one. | `TestATokensLimitsHoldForValuesAlsoIfTheyAreCached` |
| Quotas | Values count, and a job's are never refused. | `TestAQuotaCountsValuesAndNeverRefusesAJobs` |
| Batches | A failed run's values are deleted before its halves run under the same claims. | `test_a_batch_that_is_split_keeps_only_the_values_of_its_last_runs` |
| Drains | They take values along if asked. | `test_a_drain_takes_values_along` |
| Partial snapshots | They refer to old pieces. | `TestAPartialSnapshotOnlyRefersToOldBulkRecords` |
| An upgrade | Every request is refused before cluster version 4. | `TestValuesAreRefusedUntilTheClusterIsUpgraded` |

The fault check found one bug. Followers decode commands into a reused struct, and an omitted size kept the last command's, so an empty value had the wrong size after a failover. A test now decodes every kind of command over a full one.

## Speed

The target was to store 500 MB at 300 MB/s and read it at 1 GB/s, while small requests keep their p99 within 3 times. **[The figures](../speed/earlier-figures.md#large-values) miss it,** but for a cached read, which is close.

A transfer has eight pieces under way. Fewer cost speed, and do not bring the p99 within its target. These are medians of three runs on the same machine:

| Pieces | Put, MB/s | Small p99 meanwhile, ms | Get without the cache, MB/s |
|--:|--:|--:|--:|
| 2 | 112 | 13 | 301 |
| 4 | 107 | 18 | 310 |
| 8 | 171 | 26 | 614 |

On three cores, 16 pieces made a put 16% faster and raised that p99 from 42 to 57 ms. With 32 it was 150 ms.

The disk seems to be the limit. All three nodes share one, and each wrote 2.3 GB for 500 MB: the log, the zeros that prepare its files, a checkpoint, and compactions.
A checkpoint has little from each shard, so its tables probably span many shards and overlap, and are compacted while the first read runs. Keeping pieces in files of their own, outside Pebble, is the next thing to try.

The cache truncated each new file, after which ext4 writes it out at its close. Not doing so cut the small p99 during a first read from 176 to 19 ms, on three cores.

With `--memory 256MiB`, 30 processes put 69 values of 20 MB while a node was down, and that node then caught up. No node passed 271 MiB. With default settings, deleting them freed the disk within 50 s.

## What is left

- A capped bag does not delete the values of the tuples that it drops. Those of a large campaign have to be listed and deleted by hand.
- A put takes no request ID, so a program that dies just after one and runs again stores a second value.
- Each process that puts or gets has its own connection. A million slots that all put would need the worker to do it for its children.
- A recovery that accepts a loss can lose a stored value's pieces, which a read then reports, or leave pieces without a record until the space is emptied. That was not tested.
- The shared cache was tested with threads and processes of one machine, and not on NFS or Lustre.
