# Sick servers, greedy clients and bounded memory

A dead server was handled well and a slow one badly, and one careless client could unseat every leader. Each problem below was first shown on
three real processes. All figures are single runs on one shared 32-core machine, so they show the size of a change and no more. Unless a section says
otherwise, only the chosen design was built.

## Suspended takers

Sixty suspended processes waited on an open pattern, and a live one behind them waited 31 s: each got the reservation for half a second.

| Option | Why not |
|---|---|
| Prefer clients that have pinged lately | A blocked client pings every 3.5 s, so that would be the wait. |
| Offer to everyone after a lapse | One suspended worker would wake 6,000. |
| Offer without a reservation to a few more | They miss, because the next suspended taker holds the match. |
| **Offer the same reservation to four times as many, until one accepts** | Chosen: 1.0 s, and 0.3 s on a keyed bag. |

The patience is four times the measured time to accept, so that slow clients under overload do not cause a storm. The two-second mode for slow takers
is gone: a late commit takes the match of a newer offer, now also of another pattern. A node that has been silent since it let an offer run out
gets offers with no reservation. Closing its stream instead would have restarted that of every live node behind a slow link.

Nodes are still tried one after another, so the wait grows by about 0.1 s for each node that has only suspended takers.

## Leases across elections

With a restart of the leader every 6 s, a dead worker's 10 s claim was still held after 79 s. It now came back after 11 s.

| Option | Why not |
|---|---|
| The gateway reports how long the worker has been gone | The gateway may be the node that restarts, and detached claims have none. |
| Every replica times the lease from a logged "gone" | It would count time without a leader, when nobody can renew. |
| **The leader logs the time used, in fortieths** | Chosen. A claim that is held all the time costs no entry. |

My first version added the second of grace to the deadline. A node that restarts causes two changes of leader, and the graces ate most of the progress: a 10 s
claim outlasted 20 s. The grace is now only an earliest end. The used time is not in checkpoints, so a shard with one replica in a restart loop has no bound.

## Loads that caused elections

| Load | Elections | Others' longest wait | Cause and cure |
|---|---|---|---|
| `status --watch`, 40 spaces of 30,000 signatures | 478, then 0 | 9.2 s, then 0.2 s | An inspection read 512 bags for each space. It now shares 512 among them. |
| 6,000 clients `wait` for their own jobs | 979, then 0 | 1.4 s, then 0.08 s | Each poll searched all claims. They are now indexed, and a node's polls are spaced. |

Pages and inspections also share a budget for each turn. Beside 26,000 time-outs a second, a small request's p99 was 14 ms, and beside 337 batches of 1 MiB a
second it was 26 ms, and beside 3,000 scans of 1 MB pages at once 192 ms, all without an election. The last misses the target of 25 ms, probably because pages and small answers
share one connection between nodes. The gateway does not yet serve clients by cost.

## Memory

| Load | `--memory`, MiB | Peak before | Peak after |
|---|---|---|---|
| 2,600 processes that each take 1 MB | 2,048 | 2,853 | 1,114 |
| 1,800 claims of 1 MB, of which 361 are now granted | 2,048 | 3,541 | 1,189 |
| Short-lived clients that write to 256 shards | 128 | 205 after 2,100 clients | 138 after 6,300 |
| 32 HTTP writers of 4 MB | 128 | 317 | 146 |
| 600 clients that each take 1 MB, in 12 s | 128 | 643 | 171, and 98 afterwards |

Forgetting a client's records when it says goodbye would be cheapest, but a late copy of its request, on another node, would then run again. So records move
to the store, and a request's stamp says whether to look there. Sparing records for a second let the last load reach 250 MiB, so that stops once memory is far past its share.

Claimed jobs are refused and not moved to disk, because finishes, expiries and `wait` all read them on the loop.

## A slow server

Heartbeats have a fixed format and are not answered at once, so round trips have a message of their own. A node cannot judge itself: from inside, one slow node
and a slow cluster look alike. So peers compare it with each other and tell it. The fourth slowest of 16 trips is used, since loss shows in the tail and not in the median.

The danger is a node that is slow because it leads the busiest shard. Moving that would make the next node slow, for ever. So a node is excused while it logs
40 MiB a second, or is behind with most of a processor. A node that is starved down to more than 0.8 processors is therefore missed.

Waits between jobs in ms, for 2,000 workers that each hold one job, at 4,000 jobs a second:

| One of three nodes | p99 before | p99 in each second of the fault | Afterwards |
|---|---|---|---|
| Runs a tenth of the time | 16 to 37 | 182, 128, 147, 30 | 12 to 28 |
| Loses 10% of the packets that it sends | 29 to 37 | 349, 631, 588, 14 | 11 to 16 |
| May send 20 Mbit/s | 11 to 37 | 13, 45, 25, 36 | 21 to 36; it was not found slow, and this load hardly filled its link |

A delay of 60 ms was tried only in the simulation, where the node leads nothing after 2 s. None of this has run on separate machines, or for an hour.
