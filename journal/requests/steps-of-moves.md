# Moves, cancels and requeues on all shards at once

## The problem

A move was an open take, repeated until it found no match, with a lock against opposite moves. Its depth grew with the shards. The review measured these round trips in the simulation, on 64 shards. The last column is from `sim.TestEveryOperationKeepsToItsBudgetOfRoundTrips`, and is the same on 256 shards, and at 100 and 400 ms.

| Request | Before | The review's scatter | Now |
|---|--:|--:|--:|
| Move of 5 keyed tuples between spaces | 74 | 21 | 12.2 |
| The same, 600 | 862 | 18 | 12.7 |
| Move of 600 to another priority | 454 | 9 | 9.2 |
| Cancel or requeue of 600 | Not measured | | 6.1 |
| Any of them with no match | Not measured | | 3 |

No answer takes more than 9.6. A shard needs one more step for each further priority or set of types that its matches have.

**This was not why the short form failed here.** See [the runs](#the-short-form). I built it because the earlier traces in [171](../open/171-five-replicas-break-the-bound.md) ended on moves more often than on anything else, and because the simulation's figures needed no luck.

## The design

The first request only scouts. Its cursor has a place for each shard with matches, and every further request takes one batch on each of those.

- **The cursor alone names a step's shards.** A gateway's own view of a wide bag's span would not do: a repeat at another gateway could leave out a part that the first copy had emptied, and lose its count.
- **Scouts log nothing,** so a move without matches is one round of reads, and steps visit only shards with work.
- **Each shard walks its bags up to their tails,** as a requeue did. So opposite moves end, and the locks are gone.
- **A walk can miss a tuple** that an update or a new priority puts at the back of a bag. The shard counts such replacements for scans already. If the count has grown, ordinary takes follow until there is no match.
- **A named step closes its name** on shards that refused or cancelled it, before it answers with a count. `models/steps.pml` fails without that.
- **A cancel is a move to nowhere.** Its tuples are no longer sent to the client, or kept for a repeat.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Clients send one request to each shard, as the review's test did | Four clients would need it, and an HTTP ID could not cover it. |
| One request, whose leaders loop until they are done | A count across a change of leader needs logged partial sums, and a client's time-out bounds one request. |
| Take until each shard has had an instant without a match | Opposite moves need the locks again. |
| Move as many as matched at the start | Later matches of a higher priority use up that number. |
| Walk again after a replacement | A long search beside steady updates would never end. |

## Wrong guesses

- I first took a target for down only if its link was silent. The leader's tests have one that answers and stores nothing, and the shipment then kept its tuples for good.
- I gave unasked shards a place when a wide bag's home was silent. Some of those were dead too, so the first step waited, and a cancel reported nothing. They are scouted first now.
- Two opposite moves between spaces that were both past their walks never ended. They now go back to walking once the replacements stop.

## What is left

- A request without a cursor is still one batch of an open take, of up to 17 trips less the lock's. Release 0.5's libraries, HTTP without `cursor`, and old request IDs need that. Opposite moves of that kind can chase each other.
- A shard that dies during the steps holds up the others after one more batch. One that is down at the start does not.
- [1424](../bugs/1424-cancel-stops-at-groups-beside-a-dead-shard.md) stays: a shard with any note still waits for the delayed matches of a silent one.
- A move to another priority ends with a step that finds nothing, since its own batches count as replacements.
- Indexes, lists of values, and budgets of trips for the other operations are not built.

## The short form

These are all its runs. Other work kept the machine's other cores busy. A loaded run had four cores, shared with four busy loops.

| Build | Cores | Runs that failed | Longest stall of each run, s |
|---|---|--:|---|
| Before | Eight, shared with builds | 0 of 3 | 2.3, 2.4, 1.8 |
| Before | Loaded | 2 of 3 | 5.3, 6.2, 4.4 |
| Steps | Loaded | 2 of 3 | 6.3, 4.2, 5.3 |
| Steps | Eight, idle | 0 of 2 | 2.2, 3.8 |
| Steps, with that hour's other changes | Four, idle | 1 of 1 | 2.4 |

The last was the check's own mistake, with seed 581672397: it repeated an abandoned HTTP take once, at a node that `usurp` had cut off. Every other failure was in the cluster with small thresholds, and none was a move, cancel or requeue.

| Seed | During or just after | What was late |
|--:|---|---|
| 1241488310 | `hasty-operators` | An `rdp` that searched the deep bag and found nothing |
| 4127778643 | `hasty-operators` | A `claim` in a space that another client kept emptying |
| 3418168586 | `greedy-clients` | Three plain `out`s. The load also caused two elections. My builds shared this run's cores. |
| 816394630 | `empty-folder` | The `in` of a group's last job |

**For the work on admission.** In the first two, the mean time of an `out` or `rdp` was 0.3 to 0.7 s for ten seconds on end, and all four had over 200 answers owed. At that length of a hop, any request of four hops has a tail past 5 s, and which one breaks the bound is chance. Three of the four came while a new or emptied node was being given its replicas. In the first, a sound node also called itself slow, for round trips of 82 ms against 43, and gave up its leaderships just then. So look first at what a change of members costs a saturated cluster, and at that verdict. I did not trace single requests. Scouts have no cost in `link.demandOf`, as counts have none.
