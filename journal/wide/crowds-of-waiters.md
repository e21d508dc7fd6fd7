# Crowds of waiters on a wide bag

A waiter on a wide bag leaves a watch or an ask for a reservation at each shard. 15,000 waiters with a pattern each make 960,000 such calls, which stalled all other requests ([1831](../bugs/1831-waiters-on-a-wide-bag.md)).

## The design

`gateway/probes/crowd.go` lets a search ask its shards only while under 2,048 first calls are unanswered. So the pace follows the cluster's own speed, and a calm gateway queues nothing. A look-up first asks each node which of its parts may match, without queueing, so one that has a match does not wait at all.

The queue is by bag, and a bag's newest and oldest search go alternately. So a waiter on another bag waits for about one round trip, and so does one that comes after the crowd. One that comes amid a crowd on the same bag cannot be told from it. Where patterns also queue for memory, the newest and the oldest go alternately too.

A search that has ended is answered at once, and its calls are withdrawn later, 1,024 in a tick and one more for each new call. A reservation that reaches such a call is given back. When a span changes, a waiter keeps its old watches until it is its turn to make new ones.

No wake-up can be lost by this. A call that is made later begins by looking for a match, and the protocols of probes and reservations already allow any delay before a call. So the models are unchanged.

## Options

All ran on three cores that the three nodes and the case shared, on a machine with a load of 50 to 100. The narrow bag's longest write was 0.13 to 0.43 s meanwhile.

| Option | Longest write beside the wide bag's crowd |
|---|---|
| No pacing | 2.2 s |
| A review's sketch: 24 reads begin and 24 end in a tick, first come first served | Under 0.35 s on quieter cores. It does not cover takes, and a new waiter queues behind the crowd. |
| The link's windows | Not built. They do not count withdrawals, and hold a node's own calls in the order in which they came. |
| 4,096 unanswered calls | 0.69 and 0.76 s |
| 1,024 | 0.84 to 1.18 s. The crowd had not finished arriving when it left. |
| 2,048, and no walk of the places while nothing changes | 0.39 to 2.0 s |

I first suspected the look-ups' questions to each node, which are not paced. They took under 1% of the time.

## What is left

Each call holds about 3.4 KB, a third of it the leader's group for its pattern. So that crowd takes 1.1 GB on each node, and a collection of that takes 2 to 4 s on a shared core. In the three runs that logged collections, each longest write came when 15,000 connections closed during such a collection. Pacing cannot mend that. A waiter would have to leave one call at each node, and not at each shard, which is a new protocol with its own model.

When one `out` matched 15,000 HTTP takes at once, all were answered within 3 to 8 s, but a write waited up to 1.8 s and a new take up to 7.6 s. With a node frozen for 3 s during their arrival, two runs had writes of 3.9 and 12.6 s, and again no lost wake-up. Those were not traced, and the old code was not run beside them. The calls that a link sends again to a new leader are not paced.

Probes that wait for no match [take no turns](../bugs/3663-probes-queue-for-the-turns-of-crowds.md). The window bounds the other searches that ask every shard at 2,048 calls for each round trip. With 64 shards and 50 ms between sites, that is 640 different patterns a second at each gateway.
