# Batches between spaces

## The problem

A move takes a batch and posts it to the target shard through the source's outbox. If the target failed in between, the batch was in neither space, and `rdp` and `wait` in the target space missed it (bug 262).
Earlier fixes had also put three rounds of questions before every batch, and two scans before every move.

## Options

Only the last was built.

| Option | What speaks against it |
|---|---|
| A probe asks all shards for their outboxes before it says "none" | Any shard may be a source. Every `rdp` that misses would cost a call to each, and one shard that is down would stop all of them. |
| A note in the target leader's memory | The batch is delayed by the loss of that very leader. |
| The mover writes a marker, as a load does | A killed mover leaves it, and `wait` never ends. With a time limit, the source can be down for longer. |
| The catalog lists the spaces that moves go to | Gateways act on cached views, so a probe may not have heard. |
| The tuples stay in the source, like claims, until they are delivered | That mends `wait` in the old space, and tells the new one nothing. |
| The gateway logs a notice on each target, which fences the sources before it says "none" | It needs a commit on every shard that a pattern could go to, and fences against takes that come late. |
| One notice for many batches | A probe would depend on the source after the move had been acknowledged, and a steady feeder would never let it end. |
| **The source announces each batch through its outbox** | Two more commits for each batch. |

## The design

The outbox orders "coming", the tuples and "complete", so no fence is needed, and a dead mover leaves nothing that the source's leader does not clear. The replicas decide from the log alone whether a batch may leave.
Only the shards that the picked tuples belong on are told. The announcement's arrival also shows a majority and room there, so the round of `Room` calls is gone.

A probe waits only for the shipments that were announced when it first found no match. Waiting for an instant with none would starve it beside a move from many shards.
Counts, scans and `top` do not wait, and may miss a batch as before. Nor does an update that can create its tuple.

The same message carries whether the batch may be a load's, which is how bug 352 was fixed.

## Measured

Three nodes and 64 shards on four cores of a busy machine, where equal runs differed twofold. The last column has this design with the longer search.

| | Before | Announced | And the longer search |
|---|--:|--:|--:|
| 2 million tuples, plain to plain | 0.6 and 0.7 s | 1.0 to 1.4 s | Too noisy |
| The same, plain to keyed | 1.3 and 1.7 s | 3.0 and 4.2 s; 1.7 s once placing stopped early | Too noisy |
| One tuple over HTTP | 4 to 9 ms | 4 to 10 ms | Too noisy |
| 600 matches of a range under small thresholds, plain to keyed | 76 batches, 2.4 and 3.0 s | Not run | 1 batch, 0.08 s |
| The same, back from 64 shards | 91 batches, 1.6 and 3.6 s | Not run | 64 batches, 1.7 and 2.1 s |

My first guess was that dropping the rounds would make small moves quick. Under the fault check's load it did not: two commits cost as much as the rounds had.
The batches were small because a take stops where its search's budget ends. A shipment now searches on for up to 100 ms.

## A batch that never comes

The source's leader always ends a shipment, but I had assumed that the outbox always moves. A full target and a chain partition both stop it (bugs 432 and 435). Only the last option was built.

| Option | What speaks against it |
|---|---|
| A full shard lets in the ends of shipments, in order | A parcel that has no room may stand before one. |
| The target believes the answer to its reminder | The reminder cannot cross a chain. A late answer could also end a shipment that has been announced again. |
| An announcement runs out | The target cannot tell a batch that never left from one that is held up. |
| The probe's call counts as stalled | A `wait` stays for hours after its shipment has ended, and so would its carrier. |
| **The probe's gateway carries the outbox, or its ends alone, while notices repeat** | A withdrawal must count out of order. Its number shows whether it is out of date. |

The announcement also hid the planted bug `move-ends-before-its-tuples-arrive-under-load`: it waits out the slow and failed targets that used to expose it.
A slow link between the two leaders delays the tuples as much as the announcement, so the bug's run now has that fault. That alone caught it in one run of two, since a move's last steps take about as long as a delivery.
So a further loop of the workload counts after each batch. Probes that ignore announcements are planted by themselves.

The timers that abandoned a shipment were replaced by [1832](../bugs/1832-equal-moves-starve-each-other.md)'s rule.
