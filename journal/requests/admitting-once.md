# Admitting a request once

## The question

The fault check has missed its bound of 5 s for three releases. A review guessed that admission was the cause: fan-outs are not charged, so they make turns long, and charged calls queue anew at each hop. It proposed to charge a request for its whole fan-out at its start, and to send one call to each node.

All runs here had six cores of a machine whose other cores were full. The check ran unchanged, with a few of its faults, and with `--max-stall 60s` so that a run went on after a stall. So its `PASS` says only that no answer was wrong. Builds and tests shared the cores during most runs of the first two sections. One run of a build proves little: stalls of one build differ twofold.

## Where the time goes

A build logged each kind of call, how long it was held, the turns, and the calls of slow requests.

| Run | Longest stall, s | What was late |
|---|--:|---|
| Defaults, seed 1: `grow-and-shrink`, `greedy-clients`, `hasty-operators`, `empty-folder` | 9.1 | Five waits, a drop and a move |
| The last three of those, traced | 6.9 | A group's last job |
| Small thresholds, the short form's sizes on two cores, seed 1241488310, traced | 7.4 | Outs and a wait |

**With the default thresholds, calls were not held back:** the mean time in a window was under 1 ms for every kind. Nor were turns long, at 1 to 5 ms on average. Yet a read took 110 to 140 ms and a write 175 ms, and both took 7 to 13 ms once the load had ended.
Five nodes, the load and its proxies fill the six cores, so a call probably waits for a processor at each of its dozen steps between threads. Seconds with hand-overs were hardly slower than those without. Nodes called themselves slow twice in the first run, and never in the second.

Two thirds of all answered calls were watches, reservations and supplies. But the profile is flat. The collector took 28% of the nodes' time, since they have 128 MiB. Receiving and serving all calls took under 10%, and building groups of waiters 2%.

**With small thresholds, the windows were the cause.** Outs were held for up to 5 s, while their windows stayed at 4. Rounds took 0.3 s, a window grew by half in each, and it lapsed by one at each tick without demand.

## What I tried

### A door for fan-outs: lost

[The patch](admitting-once.patch) counts the calls of fan-outs that are neither answered nor parked. A request that fans out waits, oldest first, until its gateway has fewer than a limit, and its later calls pass. I fixed the limit for each run, to see whether any value wins before building a controller.

| Defaults, seed 1, `greedy-clients` for 28 s | Longest stall, s | `out`: median and p99, ms | `inp`: p99, ms |
|---|--:|--:|--:|
| No door, two runs | 4.4; 4.8 | 161, 1,026; 128, 1,065 | 1,506; 1,337 |
| 384 calls | 5.3 | 134, 847 | 2,069 |
| 128 calls | 8.9 | 91, 712 | 4,571 |

Holding fan-outs back shortens a hop by a third at best, since the processors stay full. The requests at the door wait for seconds in return, and those are the deep ones that break the bound. The next table has the door with small thresholds.

### A window that grows at once: taken out again

If a round is slow and the node says that the window's calls are not why, the window goes straight to its ample size. A window under 128 no longer lapses, which only the small thresholds have.

These runs had the short form's sizes, small thresholds and the traced run's three faults. The three builds of a seed ran side by side, on two cores each, except that the first seed's last build began later.

| Seed | Longest stall, s: neither | A door of 32 | The window | p99 of `out`, ms: neither | A door of 32 | The window |
|--:|--:|--:|--:|--:|--:|--:|
| 4127778643 | 3.7 | 3.3 | 3.0 | 2,747 | 2,735 | 2,723 |
| 1241488310 | 3.8 | 5.0 | 3.5 | 1,165 | 826 | 641 |
| 3418168586 | 5.1 | 4.3 | 6.7 | 1,624 | 1,208 | 1,113 |
| 816394630 | 7.9 | 13.6 | 5.7 | 2,499 | 1,571 | 1,033 |

I landed [it](admitting-once-window.patch) without running the leader's tests, and it broke `TestPendingUpdatesHaveABoundThatHoldsUpNoOthers`: a home kept 8.4 MB of pending updates, against a bound of 5.2. That bound seems to rely on how many finishes a window lets through at once, and if so a window that has grown slowly can pass it too. The leader must count those finishes before the patch can return.

It was a gain, and no cure. The outs that were still held for seconds are probably those of over 2 KiB, which small thresholds count as loads. Those yield to small requests, so one goes in each round. A floor by time and not by round would mend that, but would let loads fill a slow link. I did not try it.

### Not built

| Part | Why not |
|---|---|
| One call to each node | By the profile, it could save perhaps a twentieth of the nodes' time. Calls to one node already share their writes. |
| A cost in time and memory for every kind, and no separate queues | They only serve the door. |
| Leaders run the oldest request first | Counts, scans and tops took little longer than plain reads, so their steps' queue was not where they waited. |
| A watch that says Dry without a read barrier | Round two confirms it anyway, so it would save a trip and a round of heartbeats for each shard. It needs a model, and I ran out of time. This is what I would try next. |

## `bench overload`

These are single runs of 10 s at a factor of 10, with the nodes on two cores and the load on four. All were verified, with no unplanned election. The load could offer only 1.2 to 4.4 times the capacity, so they cannot show the target of 90% at ten times.

| Form | At the start | Without the window's change | With it |
|---|--:|--:|--:|
| `work`, share of the peak | 157% | | |
| `calls` | 92% | | |
| `plain` | 78% | 68%, 39,600 jobs/s | 73%, 45,700 |
| `timeouts` | 25% | 43%, 13,200 | 31%, 13,500 |
| `large`, four cores for the nodes: p99 of small requests alone and beside, ms | 10.7; 20.9 | 4.3; 28.0 | 5.1; 29.8 |

So both targets are still missed. With time-outs the nodes used 1.5 of their two cores in the first run, so the load's process may be the limit. The door does not act in these forms, whose requests are directed.

## All changes together

These runs still had the window's change, which does not act while no call is held back. They compare it, [the budgets of round trips](budgets-of-round-trips.md) and [fewer hand-overs](../cluster/hand-overs.md) with the commit before them. The runs alternated, with default sizes, `hasty-operators` and `greedy-clients`, and nothing else on their cores.

| Seed | Longest stall before, s | After |
|--:|---|---|
| 1 | 6.1, a move over HTTP | 3.9 |
| 2 | 6.8, a wait | 6.4, a move over HTTP |
| 3 | 3.7 | 4.2 |

That is within the noise, and the three changes were not measured apart here. **The bound is still missed on full processors.** What was late is a move without a cursor, which is one of the two operations over their budget.

The job's path is as fast as before. Three alternated runs of `bench campaign --form work --workers 32 --duration 6s`, with three cores each for the nodes and the load, did 265,000, 329,000 and 265,000 jobs/s before, and 291,000, 283,000 and 293,000 after.

**The short form failed its one run,** with the window's change and its four clusters on six cores. Three passed, with longest stalls of 0.5, 2.3 and 3.7 s. The one with small thresholds (seed 3524805951) stalled for 6.2 s just after `recover`, when 260 answers were owed. A `top` and an `out` of the workload with large tuples were late. I did not trace them, or run it again.
