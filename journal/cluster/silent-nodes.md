# A server that goes silent

**Problem.** When one of three servers froze or was cut off, workers that hold one job waited 0.76 s on real machines. The target is 0.4 s, with no needless election.

All figures below are from one shared 32-core machine at load averages of 85 to 120, unless they are simulated. None of this has run on separate machines.

## Where the time went

Times are from the fault, or for clients from their next request, in ms. "Before" is by the constants, and "after" by a build that logged each step.

| Step | Before | After |
|---|---:|---:|
| Peers find the node down | 400 to 520 | 190 to 300 |
| The election, and gateways reach the new leader | Not a time-out | The same; the simulated total is 220 |
| The node's own clients leave it | 670 | 230 at the median |
| They connect elsewhere and get an answer | | 30 to 120 for 500 clients; 170 to 380 for 2,000 with TLS in one process |
| A node that only its clients can reach sends them away | 500 to 700, and for its own shards 250 more | With the first step |

So nearly all of it was two fixed time-outs that ran side by side, and both had to shrink.

## Nodes

| Option | Verdict |
|---|---|
| Three missed heartbeats in place of five | A turn of 300 ms would depose a leader, and greedy clients have caused turns of 200. |
| Scale the heartbeats' deadline by measured round trips alone | The first long turn after a calm spell still looks like death. |
| Go by TCP's unacknowledged data | Immune to load, but a frozen process's kernel acknowledges, and so does a proxy. |
| **Complete silence, for two heartbeats and three times the peak round trip** | Chosen (`liveness/silence.go`). Only this one was built. |

Two things keep load from looking like silence. A loop that misses its tick sends a byte every 40 ms from a timer (`peer/pulse.go`). That is an ordinary receipt,
so the protocol is as it was, and it costs nothing while the loop keeps up. And the observer asks the kernel when input last came, so its own backlog does not count.

A whole process that stalls for over 0.2 s out of a calm cannot be told from a frozen one, and now loses its leaderships. That can happen once in ten minutes:
an observer whose verdict proves early goes back to missed heartbeats. Round trips that waited out an outage are ignored, or one failure would slow down the finding of the next.

## Clients: built, and taken out again

**The libraries still wait 0.6 to 0.7 s, so the row is missed for a silent node's own clients.** Everyone else waits for the first step only. The "after" figures on this page that involve clients are with this design in place.

A client's two waits, before and after its ping, grew from 50 and 130 ms to their old lengths as the peak of its replies grew to 200 ms. My first version reached
the old lengths at 100 ms. The longest wait is that of the least lucky of 2,000 clients, so one slow reply anywhere undid the gain.

It was taken out because it can turn a short stall into an overload. Beside four busy loops, the old clients rode out stalls of 0.4 s and none moved. The new ones, at the same time on other cores,
moved 31,700 times, which brought 8 peers down, 381 elections and stalls of 20 s. Each client learns of a slowdown only from its own next reply, so at the onset all are still impatient.
With the cores swapped it was the same: no move against 31,100, and no peer down against 10. The rule for nodes fired in none of these runs. A next design must make a needless move cheap, as a standing second connection would, or let the cluster tell clients that a node is down.

Asking another node before leaving was rejected on paper: it needs a handshake too, and handshakes are most of what a needless move costs.

## Clients: a witness, built and not adopted

A build that logged each client's steps showed where a frozen leader's wait goes. Its own clients drop it 0.67 s after their next request, and reconnect within 0.1 s. Nobody else waits as long.

In [this patch](silent-nodes-witness.patch), a client pings after 120 ms. If no pong comes within 60 ms, it asks the next node over plain TCP whether that finds its node down, and leaves at once if so.
A false alarm then costs a connection, but no handshake and no move. Figures are the longest wait in `bench fleet --freeze-leader`, with workers of one slot and jobs of 0.1 s.

| Workers | Without, ms | With, ms |
|---|---|---|
| 900, on six cores of a busy machine | 723, 681 | 443, 399, 408 |
| 6,000, on 32 cores of a badly contended host | 1,732, 950 | 822, 550 |

Without the patch, three later runs of 6,000 workers on f4b807be had 841, 814 and 858 ms.

No run had an election beyond the frozen node's shards. It was not adopted, since it still misses 0.4 s and has three costs. The port would answer a question without TLS.
Every reply slower than 120 ms would cost a ping, and saturated loops aim at 100. And at the onset of an overload, every client would open a connection. That last was not measured, and the patch fails the session's tests as it stands.

One false alarm was found on the way. A node that got its first shard in common with another was found down at once, for its silence from before. That node's next verdicts were then slow for ten minutes. Silence now counts from the start of the watch.

## Measured

Any worker's longest wait, in ms, in each trial. The first three rows are `bench/failover`, with the first version of the clients.

| Fault | Before | After |
|---|---|---|
| Frozen | 729, 811, 877, 795 | 270, 332, 309, 578 |
| Cut off from everyone | 827, 807, 799, 836 | 393, 414, 573, 569 |
| Cut off from its peers only | 942, 844, 778, 934 | 750, 565, 420, 467 |
| All packets lost; network namespaces, TLS, 6,000 workers with jobs of 1.4 s | 881 | 610, 461, 401; with the first clients 403, 651, 946 |

Earlier trials of the first two rows gave 365 to 799. Even so, the 0.4 s was met in some trials and missed in most. Slow replies and round trips on this machine lengthen the waits by design, and what remains is mostly reconnecting.

In the simulation, an open taker on a live node gets a match within 0.4 s although the match's leader is cut off with a taker of its own. A silent node's offer on another
leader's shard still keeps a match for 0.5 s, within the 0.6 s allowed. Neither was timed on real processes.

## Needless elections

Three nodes shared three cores with busy loops that ran for 35 s of each minute, under 6,000 workers with jobs of 1.4 s. With six loops the cluster could not keep up, and requests took up to 35 s.

| Busy loops | Build | Time | Peers found down | Of those, by the new rule | Clients that left a node |
|--:|---|--:|--:|--:|--:|
| 6 | As before | 170 s | 49 | | 23,700 |
| 6 | With the new rule and clients | 170 s | 80 | 0 | 45,300 |
| 6 | Also with the reprieve | 170 s | 13 | 0 | 47,000 |
| 3 | With the reprieve | 150 s | 0 | 0 | 0 |
| 3 | The same, as other work on those cores came and went | 18 min | 54 | 0 | 113,000 |

The first three ran side by side on different cores, beside other work, so only large differences count. They showed that the old rule held elections by itself in an overloaded
cluster, among nodes that were all still sending. Hence the reprieve: while the round trips to all other peers are slow too, one that still sends gets up to 2 s more. A node that alone is slow gets none.

With the impatient clients, twice as many moved in vain when such an overload set in. Jobs done were 522, 426 and 491 thousand. Elections are not ruled out there either.

### Long runs at the peak

Three nodes on four cores served 6,000 workers with jobs of 1.4 s. Neither run lasted the full hour.

| Build | Beside it on those cores | Time | Outcome |
|---|---|--:|---|
| 26d869b, before the new rule | Builds and tests; the cores were 56 to 87% busy | 47 min | No node lost contact with another, or was judged slow. |
| That cluster and one of 60a56a2 | Each other, and four busy loops | 6 min | Both collapsed, with about 4,000 and 900 elections, and clients that reached no node for up to 22 s. |
| 60a56a2 | Two busy loops; the cores were about 95% busy in one sample | 42 min | No unplanned election after the founding ones, and four planned moves. The p99 of a take was 12 ms, and the longest 164 ms. |

The second row was a mistake in the set-up, which left each cluster less than the two cores that it needs. It shows that a cluster which is short of processors does not just slow down.

## Still missed

- **A link of 20 Mbit/s.** In the namespaces, the node was judged slow after 1.3 s, and the longest wait was 2.8 s. I did not trace it. Probably its clients' pongs come late but do come, which makes them
  more patient, while the log that it still receives keeps its link full. Holding back the log from a sick follower might cure that, but leaves two copies for longer, and was not built.
- **A mildly starved server** adds less to a round trip than the margin of [health.md](health.md#on-separate-machines). Comparing the time that nodes' threads wait for a processor
  would show it without a smaller margin. That needs separate machines to calibrate, and was not built.
