# One budget for bulk work, and shares for clients

No load caused elections any more ([health.md](../cluster/health.md)), but small requests still waited 70 to 190 ms beside some. The target is a p99 of 25 ms.

`bench/greedy` sends each of three nodes an `out` and an `inp` every 10 ms, beside one greedy load. These are single runs of 3 s on a quiet 32-core machine,
with the nodes on 12 cores. No run had an election. "Before" is 324f728. "After" is the state before the changes under "What went wrong".

| Greedy load | p99 before, ms | p99 after | Its own rate a second, before and after |
|---|--:|--:|---|
| None | 2.2 | 2.2 | |
| 4 clients writing 1 MiB batches | 24 | **26** | 325, 308 |
| 3,000 scans of 1 MB pages | 97 | 18 | 1,006, 1,102 |
| 3 lists of bags without a pause, 40 spaces of 30,000 signatures | 380 | 11 | 13, 11 |
| 100 counts among 100,000 claims | 5 | 4 | 78,000, 81,000 |
| 6,000 waits | 4 | 4 | |
| 3,000 takes with time-outs of 1 ms | 22 | 10 | 190,000, 182,000, counting those that ended in the client |
| 300 `top`s of a million rows | 57 | 10 | 151, 61 |
| 300 range scans | 107 | 8 | 34, 45 |
| 300 probes with new ranges | 121 | 16 | 35,000, 95,000 |
| 4 moves of a million rows | 18 | 17 | |
| Ten million delays falling due | 2.3 | 2.3 | |
| 300 loops that take 1 MB and write it back | not run | **149** | 313 |

The main job (6,000 workers, 48 ms jobs, `--form reads`, 8 s) took 79, 81 and 93 µs of the servers' CPU for each job before, and 79, 79 and 82 after.
Its p99 was 26, 31 and 49 ms before, and 24, 27 and 49 after.

Beside a campaign, a drain and an export still run at 2.4 million tuples a second (`bench deep`).

## Causes

I expected the shared connection between nodes to be the cause, as health.md guesses. The code and two profiles showed four:

- The budget for pages was renewed at each flush, and a turn flushes up to some thirty times.
- An inspection could not pause, and took 10 ms: it looks up three areas of each of 500 or more bags on disk.
- Searches for reads and takes had a budget for each call and none for the turn.
- Sifting took three quarters of the processors that the node had at its start. Nodes that share a machine give some up later, so it took all.

## Design

| Option | Verdict |
|---|---|
| **One budget a turn at the leaders, half for small work and half for a queue of steps** | Built (`leader/budget.go`). It replaces the queue of pages, the budget for gathering and the leaders' pacer. |
| Hold large answers back, as that pacer did | Its rate is kept, but now decides when a page or take is made. So nothing waits in memory, and its bounds on time and number are gone. |
| Measure steps in time | Not built: the simulation could not repeat itself. |
| **A few costly requests under way at each gateway, with clients in turn** | Built (`gateway/shares.go`), for large pages, searches and logged cancels. A leader does not know whose page it makes. |
| One weighted queue for all three kinds | Not built. A cancel would wait behind pages, and all HTTP callers of a token share four connections. |
| A connection of its own for bulk calls | Not built. Six pages under way were few enough here. It may matter on a slow network, which was not tried. |
| Replace `server/pacer.go` too | No. It holds one tuple that thousands of readers are owed, which no bound on calls sees. |

## Still missed

Large writes are not scheduled by this budget: they share the log, its syncs and the peers' connections with small ones. The wait follows the bytes under way. It is 26 ms
with 4 MiB, and 149 ms when 300 writers fill each gateway's 8 MiB. I tried 1 MiB in flight to each leader (`link/window.go`) and 2 MiB of picks, in place of 8 and 8. At a load
average of 95, single runs went from 186 to 76 ms and from 496 to 193 ms, at no lower rate. It was not kept, because it was not weighed against loading over a real network.
At that load, which put the idle p99 at 13 ms, the 3,000 scans also missed, with 128 ms.

The first count or wait of one job among 100,000 claims builds an index on the loop, which shows as a longest wait of 40 ms. Many `top`s at once get less than half of
their former rate. I put that down to sifting on four processors where it had six, and to the budget, but did not profile it.

## What went wrong

- With small thresholds I first gave a turn the budget of one tiny page, and a gateway four searches. The fault check then found counts and `top`s that waited over 5 s.
- A gateway first counted calls, so only two counts of 64 shards ran at once, and one over HTTP waited 14 s in the fault check on a busy machine. A request now takes one place and one turn.
- A fixed budget a turn starved bulk work on an overloaded machine, where turns are long. While steps are left over, it now grows with the time that a turn takes.
- A search went to the back of the queue after each slice and each wait for the disk. It now goes on at once while the turn has budget.
- 6,000 waits made two shards look busy, and their leaders were gathered on one node. Polls no longer count as load.
  `shardline_elections_total` includes such moves, so the fault check reads a new count of unplanned elections.

The fault check with 64 shards still breaks `live` at a load average over 200. With the turn's budget and the gateway's limits on pages and searches lifted, side by side, it did too:
a count took 0.36 s on average, against 0.39 s with them. That run also had 12 elections during `greedy-clients`.

## Memory

With `--memory 128MiB`, 15% over is 147 MiB. Peak resident size in MiB, in single runs:

| Load | Machine | Before | After |
|---|---|--:|--:|
| 600 clients in turn write and take 1 MB | Quiet | 156 | 109 |
| The same | Load average 110 | 165 | 145 |
| The same, 8 at once | Load average 110 | 237 | **152** |
| The same, 8 at once, on three nodes | Load average 110 | 238 | **205** |
| 32 HTTP writers of 4 MB | Quiet | 151 | 141 |
| The same | Load average 110 | 206 | **198** |

Heap profiles at the peaks had records, their encoded copies, and Pebble's buffers for values of 1 MB, much of it probably garbage that a slow collection had yet to free.
Logging a Spill among heavy takes, ending an entry after each, and running one compaction at a time left the first load at 165. Pacing large frames while the live heap
is over 70% of Go's limit brought it down. That sees only the node's own clients, and a starved collector still overshoots. Pacing from 36 MiB of live heap, in place of 56,
did not help the HTTP writers: 211 against 174, side by side.

A connection to a peer may now hold an eighth of `--memory`, up to the former 128 MiB. That was not measured with a frozen peer.
