# Batches between spaces

## The problem

A move takes a batch and posts it to the target shard through the source's outbox. If the target fails in between, the batch is in neither space, and `rdp` and `wait` in the target space miss it (bug 262).
**This is still open.** The options below were checked against the code, and none was built or measured.

| Option | What speaks against it |
|---|---|
| A probe asks all shards for their outboxes before it says "none" | Any shard may be a source. Every `rdp` that misses would cost a call to each, and one shard that is down would stop all of them. |
| `Room` leaves a note in the target leader's memory | The batch is delayed by the loss of that very leader. |
| The mover writes a marker, as a load does | A killed mover leaves it, and `wait` never ends. Probes ignore it. |
| That marker, with a time limit | The source can be down for longer than any limit, and then the answer is wrong again. |
| The catalog lists the spaces that moves go to | Gateways act on cached views, so a probe may not have heard. |
| The tuples stay in the source, like claims, until they are delivered | That mends `wait` in the old space, and tells the new one nothing. |

## What would be sound

1. `Room` becomes a logged notice on each target shard: its space, the pattern, the source shards, and a number.
2. The move's take carries that number, and a source refuses a take whose number it has fenced.
3. While a notice overlaps a probe's pattern, the target's leader holds back "none". It has each source log a fence for the number and deliver its outbox, as `Arrivals` does, and then logs the notice's end.
   So a dead mover blocks nothing, and a probe waits only for the shards that may owe it tuples.

Without the fence, a take that was delayed could commit after its notice had ended. The design needs new replicated state on both sides, with checkpoints and backups, three logged commands, and
calls from one leader to others outside the outbox. Every source of "none" must heed it: directed probes, both rounds of an open one, a claim's reads, and watches. It also adds a commit on every possible target to each batch.
It was left out because that could not be built and put through the simulation and the probe's model in the time that remained.
