# Pausing

## The problem

Stopping a campaign for a while meant killing its workers, or moving its jobs to another space.

## Where a pause is kept

`models/pause.pml` holds with 5.4 million states. It fails for each of the simpler designs.

| Option | What goes wrong |
|---|---|
| Only in the catalog | A new leader's view may be old. |
| Only in the shards' logs, sent by a gateway | A gateway that dies leaves some shards paused for good. |
| Logged only on the bag's span | The bag widens to a shard that has not heard. |
| In force once it is applied | A claim that was proposed meanwhile follows it in the log. |

So the catalog decides, every shard logs a copy with the catalog's version, and leaders complete what a gateway has left. The price is that `pause` returns only when all shards are up.

## Passing over a paused bag

Claims and plain takes of one pattern share a queue at the leader, and a pool at the gateway. A paused claim at the front would hold up the takes.
Separate queues at all times would have changed their order in every campaign. So claims move to their own only while their pattern meets a pause, and are merged back by arrival.

A Python loop of release 0.3 takes a claim's time-out for idleness, and would have ended with jobs left. It waits on `unavailable`, so old libraries get that code.

The simulation's first run failed within seconds: the gateway's operation had not been entered in its table, so `pause` returned before the shards had it. That is now a planted bug.
Its 60 seeds miss a new leader that forgets the log's copy, probably because that leader's catalog is nearly always current. A test of the leader catches it.
That test at once found a real case: a bad merge had left pauses and sizes out of most checkpoints. The catalog and the recount had hidden it from the simulation and the fault check.

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide and keyed bags, open patterns, priorities | All of the bag is paused, and other bags are served. | `sim.TestPauses`, `TestAPauseStopsOnlyNewClaims` |
| `cancel`, moves | They are plain takes. A job that is moved to another space is not paused there. | The same, for takes only |
| An emptied space | It stays paused, and `space empty` returns once the shards know. | `TestAnOpenClaimPassesOverAPausedBag` |
| A full disk | It does not stop a pause. | `sim.TestPauses` |
| A backup | The restored catalog replaces the shards' copies, since its cluster has another ID. | `leader.TestALeaderWithoutTheCatalogKeepsAPause` |
| A limited token | It may pause only in its spaces, and only if it may write. | `auth.TestOnlyAWriterOfASpaceMayPauseItsBags` |

## Left

- Jobs that workers hold ahead are not called back.
- The dashboard does not mark a paused bag, although `/v1/bags` does.
