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
second it was 26 ms, and beside 3,000 scans of 1 MB pages at once 192 ms, all without an election. [shares.md](../requests/shares.md) has what was done about those since.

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

A delay of 60 ms was tried only in the simulation, where the node leads nothing after 2 s. None of this has run for an hour.

### On separate machines

Three 4-core servers with TLS, and 6,000 workers that each hold one job of 1.4 s, with two requests a job. The fault lasted 22 s of 35, and hit a server chosen without
regard to what it led. Each row is one run. The p99s are of one load machine's waits, by the second in which they began. The longest wait is any worker's.

| One of three | Load machines | Healthy p99 | Judged slow after | p99 in each second from the fault | Longest | Target |
|---|--:|---|---|---|--:|---|
| 60 ms of delay | 6 | 28 to 46 | 1.1 s | 538, 860, 154, 34, 36, 110, 60, then 29 to 61 | 1,065 | Back in 3 s, but for one second |
| 10% loss | 6 | 15 to 19 | 1.2 s | 218, 221, 55, 22, then 16 to 36 | 1,081 | Met |
| 20 Mbit/s, the record wiped after 1 s of silence | 6 | 19 to 23 | 4.4 s | 1,432, 1,070, 76, 37, 158, 119, 33, 94 | 4,719 | Missed |
| 20 Mbit/s, the record kept for 5 s | 9 | 18 to 32 | 2.2 s | 21, 59, 275, 36, then 18 to 51 | 2,982 | The p99 is met; **the 1 s is missed** |
| 40 or 160 busy loops beside it | 1 | 16 to 24 | Never | About 36; about 40 | 76; 157 | **Missed narrowly** |
| At the lowest priority beside 16 busy loops | 9 | 20 to 28 | Never | 40 to 88 | 99 | **Missed** |
| Gone silent | 6 | 20 to 38 | | 735, 756, 714, 705, 32 | 762 | **Missed:** 0.4 s |

With that server choked, the whole run's p99 was still 700 ms in the last row of 20 Mbit/s, so the load machine shown was among the less hurt.

A starved server added only a few milliseconds to a round trip, which is under the margin of 20. A smaller margin was not tried, since flat-out loads
already got a healthy node judged slow three times, for 10 s each. For a silent server, peers wait 0.5 s and each client 0.67 s, counted from its own next request. Shorter waits would lie close to one
resend of TCP, and were not tried. Open takes beside a silent server were not measured. [A server that goes silent](silent-nodes.md) has what was done since.

**What the first design missed.** Both showed on one machine, with a relay that gave network namespaces a round trip of 2 ms.

| Fault | Why it was never found | Remedy |
|---|---|---|
| Loss | Between nodes, later packets reveal a loss at once, so trips hardly grow. A client with one packet in flight waits 200 ms. | The kernel's counts of lost segments go into a path's figure (`liveness/path.go`). |
| A full link | The node went down and up every second, and each change wiped its record. Its verdicts waited behind seconds of log. | Overdue echoes count by their age, the record outlasts short silences, and verdicts also take the Bulk lane. |

Rejected on paper: a node that has lost most of its peers sends its clients away by itself. That might meet the 1 s, but in an overloaded cluster all nodes would do it at once.

**Wrong guesses.** With all 6,000 workers on one load machine, delay, loss and the full link each gave waits of about 4 s. I blamed BBR, but with Reno they were 4 to 6 s. Most of it went with more load
machines, so it was probably that machine's 4,000 handshakes. A plain rebalancing there gave waits of 1.7 s, against 75 ms on six machines.

**A thousand nodes on 25 machines** judged 75 of themselves slow in two minutes, and moved 550 leaderships. Large clusters now allow four times the margin, and blame must outlast the figures' memory.
Later runs had 5 and 8 such verdicts, overload and a destroyed machine included.
