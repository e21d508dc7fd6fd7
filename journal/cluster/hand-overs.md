# One hand-over for each shard

## The problem

A hand-over pauses its shard, and every gateway sends that shard's calls again. One traced run of the fault check's `hasty-operators` had over 200 of them on 64 shards.

Two planners worked without regard to each other. One moved replicas, and often the leader's, which then gave way to the newcomer. The other evened out the leaderships at each moment, also among nodes that were about to lose those replicas.

## The design

While replicas move, a leadership goes only from a node with more than its final share to one with less. The plan of replicas moves a leader's only if that is such a hand-over, or as a last resort. It names the heir by putting it first among the voters, which needs no new format. At rest the old rule applies, and begins with the shards that have been led longest.

These are the hand-overs of 64 shards in the simulation, under a light load on all of them, with one seed. The least is what the newcomers' shares need.

| Nodes | Least | Joining, before | After | Leaving again, before | After |
|---|--:|--:|--:|--:|--:|
| 3 and 1 | 16 | 29 | 16 | 16 | 16 |
| 5 and 1 | 10 | 28 | 12 | 12 | 10 |
| 5 and 4 | 28 | 57 | 28 | 32 | 32 |
| 3 and 6 | 42 | 77 | 49 | 48 | 42 |

Before, some shard moved two or three times in seven of these eight changes. Now that happens in two of them: when six nodes join, two shards move twice, and so did some when four left. The last leaderships then pass through a third node, since the two that differ share no shard. So "at most once" is not a guarantee. I did not measure the rate during a join, and [the traces](../requests/admitting-once.md#where-the-time-goes) show little cost of a hand-over on small shards.

## Options that lost

| Option | Why not |
|---|---|
| Even out no leaderships until all replicas have moved | That may take an hour, and a node that restarted meanwhile would lead nothing. |
| Pin a shard once it has moved | The counts would stay uneven for good in the cases above. |

## Many nodes at once

These count the shards that moved again when three nodes became nine and then three ([3501](../bugs/3501-leaving-nodes-move-shards-twice.md)). The test allows four.

| Design | Seeds | Joins: mean, and most | Removals: seeds with any, and most |
|---|--:|--:|--:|
| Before | 12 | 1.6; 3 | 3; 8 |
| A leader waits while its heir is leaving too | 32 | Most 4 | 4; 10 |
| [It passes over all successors that are leaving](hand-overs-wait-for-an-heir.patch) | 20 | 1.8; 3 | 4; 8 |
| The plan waits for further joins and leaves | 40 | 1.7; 5 | 0 |
| **And it first tries the hand-overs that are for good** | 100 | 0.8; 4 | 0 |

**My wrong guess** was that the leader could mend it alone. By the time that it waits, its leaving successor has a vote in a joint membership. The next plan gives that successor up, and [the way back](joint-memberships.md#the-way-back) takes an election, which a leaving node often won.

Five of the 100 seeds reach the bound in their joins, so some further seed may pass it. To end that, the plan of replicas would have to give each newcomer replicas of shards that have yet to move.
