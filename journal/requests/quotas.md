# Quotas

## The problem

In a trial with two groups, one group's token filled the disk, and then none of the other's jobs could finish.

## What a space's size is

| Option | Verdict |
|---|---|
| Pebble's estimate of the space's files, which the metrics had | It lags by a checkpoint, differs between replicas, and falls only after a compaction. A drain would not free the quota. |
| A counter of the tuples' bytes as rows | Chosen. It is exact, the same on every replica, and costs an addition for each block that changes. |

Older checkpoints have no counter. From version 4 on, a logged `CountOn` moves a cursor through the old bags, and changes behind the cursor are counted as usual.
An estimate from samples would have been less code, but its error would have stayed for good.

Named requests' records are left out, although a named take keeps its tuples. Otherwise a space that was drained over HTTP with IDs would stay full with no tuple in it.
So such takes can still fill a disk. A load's own records were counted at first: 105 rows of 10 bytes showed as 3.0 KiB.

## Adding up the shards

Polling the shards and putting a verdict in the catalog was rejected unbuilt. A load writes tens of megabytes in that lag, which takes a small quota past the margin at which claims stop.
So a leader books room with shard 0's leader before it logs an `out`. That costs a round trip and no sync, and a growing shard books ahead.

One write may cross the limit by a tenth, so that a full space refuses everything and not only large writes. Claims stop at a quarter above.
The refusal has the code `disk_full`, because the loops of release 0.3 already wait on that, and would end on a new code.

Each figure is one run, on three local nodes with 64 shards that shared a few busy cores with the client.

| Trial | Result |
|---|---|
| 3 million rows into a quota of 20 MiB: a narrow, a keyed and a wide bag | Each stopped at 20 MiB. Run again under a larger quota, each had exactly 3 million. |
| The same load with no quota, and with one of 1 GiB | 4.1 and 4.0 s, against 4.2 and 3.9 s |
| A move of those into a quota of 10 MiB | Stopped at 10 MiB |
| `space set` | 40 to 62 ms |

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide bags | A part without room logs a miss, and the home refuses. | `sim.TestQuotas`, `TestASpaceThatItsJobsHaveFilledStillRuns` |
| Priorities, parked jobs | They count. | `store.TestOldTuplesAreCountedExactlyWhileTheyChange` |
| Moves | The source asks before each batch. A move within the space is free. | `sim.TestQuotas` |
| `cancel`, drains | They are takes. A drain's put-back is known by its name. | `cli.TestSharing`, but not the put-back |
| Groups | Members on their way to another shard count at the sender. Near the limit, it then admits nothing until the receiver has had time to book them. | `sim.TestGroupsDoNotPassAQuota` |
| A lowered quota | Room that was booked ahead counts only as far as the new quota allows that. | `sim.TestALoweredQuotaRefusesNothingThatFits` |
| An emptied space | It keeps its quota. | `TestAnEmptiedSpaceKeepsItsQuotaAndHasRoomAgain` |
| A full disk | It refuses by itself. | `sim.TestQuotas` |
| A backup | It has the quota and the sizes. | None |
| A limited token | It can neither set a quota, nor drop the space and make it again. | `auth.TestALimitedAdminCannotEscapeItsQuota` |

## Left

- Bookings were not logged at first, so outages lifted the quota. See `bugs/997-quota-passed-in-outages.md`.
- Every leader books all its spaces four times a second once any has a quota. That has not been measured with thousands of spaces or shards.
- The simulation's first run failed in 9 of 300 seeds, because its account left out the tuples of the overload fault. It now audits and removes those first.
