# Waves of saves

## The problem

On six servers, 6,000 states of 2 MB were offered within one notice. The logs took the bytes of about 4,700, but only 2,163 became whole. Every machine had two states under way, and gateways served their clients in turn, piece by piece. So all states grew together ([3160](../bugs/3160-large-wave-stores-no-state.md)), and small nodes passed their memory ([3161](../bugs/3161-wave-passes-memory.md)).

## The limit

Three replicas put 6 GB on each disk, which is 15 s at 400 MB/s. A node writes every byte twice meanwhile, so such a disk cannot meet a grace of 20 s. A state also crosses the network 3.8 times: to its gateway, mostly on to a leader, and to two followers. That is 7.7 GB into each server.

## Where states wait

| Option | Verdict |
|---|---|
| One queue at the leader of the claims' shard | Not built. It gives one order for a bag, but puts a call for each state and second on the busiest shard, and loses the order with each election. |
| Prefer the oldest state's pieces in the link's fair queue | Not built. All pieces would still be in the gateways' memory. |
| **A queue at each gateway, which holds no bytes** | Chosen. Nothing is logged, and a turn decides nothing. A library of 0.6 is served by `again`, which it knows already. |

An ask is answered each second, and the client decides whether to go on. So no deadline travels, a notice may come while a state waits, and a worker that is closing can tell a queue that moves from a dead cluster.

The window follows the pieces' mean delay. It grows by an eighth of what is stored, which bounds the unfinished share. I first had it halve whenever the delay passed its target. On six servers, the three gateways beside the busiest replicas then stayed at two states and stored 10 to 18 MB/s, against 88 for the others. It now shrinks by the excess, and gains one state in each round. The later runs on six servers have that change, but did not time it apart.

In `models/turns.pml`, a silent state must stop counting but keep its turn. If it is forgotten, a slow link sends its first piece for ever.

## No guess gives a state up

The first design had two guesses, and together they lost states that 0.6 stored ([3620](../bugs/3620-slow-uplinks-lose-states.md), [3622](../bugs/3622-stall-at-a-notice-drops-states.md), [3624](../bugs/3624-slow-savers-cost-tries.md), [3627](../bugs/3627-starved-node-drops-states.md)). A state counted for 2 MiB while its client sent anything. And the node divided the bytes ahead by its recent rate, on which a client gave up after a quarter of its time. That rate was often the window's own doing, or a stall's.

The estimate is deleted. The node now says only how many bytes are ahead. Once a client has turned out to be slower than the shards, its state counts only for the bytes that it has in the node, and an idle node lets two more begin in its place.

| What a state counts for | Whole, of 600, when half the bytes were logged | Verdict |
|---|---|---|
| 2 MiB while its client sends anything | 204, 206 | The first design. Slow clients fill the window. |
| 2 MiB for 100 ms, and then its bytes in the node | 263, 68, 75, 26, 75 | Built and undone. A busy client process was silent for half a second, got up to 170 turns at one gateway, and then sent all at once. |
| The same, with pieces beyond the window held at the gateway, nearly whole states first ([patch](waves-of-saves-held-pieces.patch)) | 185, 34, 49 | Built and undone. The pieces came interleaved from that process, and no order at the gateway mends that. |
| **2 MiB until a confirmed piece is followed by a pause** | 258, 225, 213 | Chosen. 100 slow machines all begin within 1.7 s. |


| Deadlines and a starved node | Verdict |
|---|---|
| Never give a state up | Not built. Each job of a wave that is too large would stay claimed until its lease ran out. |
| Give up whatever still waits at the deadline | Built first. The deadline is itself a guess at when the machine goes, and with a starved node it cut off the last 18 to 74 of 400 states, a few seconds before their turns. |
| **Give up at the deadline only what is over 128 MiB back in a queue that moves** | Chosen. A short queue strands few jobs even if the machines go. It counts once for each round in which a connection offers its states. Without that, 2,400 states from 300 machines were still being stored 10 s after their deadline. |
| Never shrink the window below its first size | Built and undone. It kept a starved gateway going, but on healthy nodes a neighbour's longest wait rose from 0.6 to 1.1 s to 2.7 to 5.6 s, in a wave of 600 states of 2 MB on four busy cores. The wave was no quicker. |
| Shrink it only while more than that is really in the node | Built and undone, with waits of 2.2 and 2.9 s. Each of these two was one more condition on the shrinking in `resize`, and was measured with the second row of the table above. |
| **Leave the gateway's own stalls out of the pieces' delay** | Chosen. A starved gateway's window stays at 20 to 35 MiB, where it had fallen to 4. |

Clients that share one slow uplink look like many slow clients. More and more of them begin, and their states grow together as in 0.6. Only a measured rate could tell the two apart.

## Where pieces go

All states of a bag had their pieces on the eight shards behind its home. From version 7 the serial picks where they begin. The simulation caught that a drop still assumed that a value's first pieces cover all shards of a small cluster.

The home still had every first piece, so its three replicas logged 165 to 183 MB/s against 127 to 145 on the others, and its leader carried 27% of the leaders' bytes. A state now begins with an empty piece. Having the gateway split the first request would have served old libraries too, but two commands would then share one request ID.

## Writing once

| Option | Verdict |
|---|---|
| Pieces in files of their own, or references to the log in the store | Not built. Snapshots, backups, the scrubber and repairs would all have to follow them, and a damaged log would cost stored data. |
| Pieces written to the store ahead of their checkpoint | Not built. A crash leaves records that no state knows of. |
| Pieces stay in the log, and the checkpoint waits | Built and undone ([patch](waves-of-saves-writing-once.patch)). No format changes, and the second write comes after the wave. But it could wedge a node. |
| **Pieces are written twice as they come, as in 0.6** | Chosen. |
| Starting the disk on each 2 MiB of a batch with `sync_file_range` | Dropped. A script gained about 30% in noisy runs, but off ext4 Pebble makes that call a full sync. |

One checkpoint of 6 GB would keep everything else in memory for 15 s, so the patch takes it in slices of shards. It lets pieces wait for up to a fifth of the free disk, or 8 GiB.

I took measuring that room for having it. Another program, or another node on the same disk, can take it. No segment of the log goes before the last slice is done, so the slices then use up the reserve and free nothing ([3540](../bugs/3540-deferred-pieces-wedge-a-node.md)). There were three ways out:

| Way out | Verdict |
|---|---|
| Hold the room in files, as the ballast does | Not built. It must grow with the wave and be handed over to each slice, on file systems that may not allocate ahead. That is much new code on the path of a full disk. |
| Let only as much wait as the reserve covers | Not built. That is at most 1 GiB of a wave's 6, and nodes that share a disk share one reserve. |
| **Undo it** | Chosen. On six servers the network was the limit in the runs before that, and the wave stored no more with it than without. In the run after it, the disks were full and a neighbour waited. |

I measured the gain only after undoing it, and it is larger than I had thought. Three nodes of 256 MiB, on four shared cores and one busy disk, stored 1,000 states of 1 MB in alternate runs:

| | Seconds | Largest node, MiB |
|---|---|---|
| With the patch | 9, 9, 8 | 186, 203, 193 |
| Without it | 22, 22, 17 | 249, 234, 245 |

So the patch is worth another try wherever the disk is the limit, once it holds its room. The last three rows of figures for small nodes below may include its gain.

## What gateways count

I assumed that the link's windows paced pieces, as [an earlier entry](../jobs/storing-saves-once.md) does. They never have: `WriteBytes` left pieces out, so each cost one unit and no backlog. These are single runs of 400 states of 2 MB, with three nodes and the fleet on four shared cores:

| Pieces count | 256 MiB: seconds; a neighbour's longest wait, ms | 2 GiB |
|---|---|---|
| For nothing | 5.0; 264 | 4.4; 505 |
| **As backlog** | 4.2; 98 | 3.7; 193 |
| As backlog, and by their bytes in the windows | 5.1; 102 | 2.7; 69 |

The last is [a small patch](waves-of-saves-windows.patch). It looks best here, but it leaves a gateway as little as one piece for each node, and it has not been run across zones or on six servers.

## Two leads

Claims that run out with unfinished puts no longer walk all unsaved records, since [3162](../bugs/3162-removing-saved-jobs-freezes.md) ordered those.

The list of returned jobs did overflow. Neighbours with different counts of comebacks each took one of its 16,384 spans, so most of a large second wave went to the back of its bag. Past half of that limit they now share spans, with the higher count.

## Figures

Each is one run. The six servers were different machines each time, and the host stole a third of some in the first run.

| Six servers, 6,000 states | Stored | Elections | The neighbour's p99 | Largest node |
|---|--:|--:|--:|--:|
| Before | 1,081 resumed | 135 | 32 s, from when it was due | 3.3 GB |
| With turns, scattered pieces and the leaders' bound | 3,956 | 3 | 99 ms | |
| And with the checkpoint put off, which is now undone | 3,828 | | 166 ms | 1.3 GB |

[Two later runs](falling-behind.md#the-wave-of-12-gb-1) stored 1,514 and 4,784. In the third of these the disks were not the limit, so it does not show what writing once gains. Each took 130 to 190 MB/s for its log, and nothing else until the wave was over.

| Three nodes of 256 MiB on four shared cores | Result |
|---|---|
| 1,000 states of 1 MB from 500 machines | All in 12 s and 255 MiB, with turns alone. Before, 20 in 30 s and up to 980 MiB. |
| 2,400 such states with a grace of 2 s | 999 were whole, for the logged bytes of 1,001, in 226 MiB. All jobs were back after 8 s. |
| 300 states of 2 MB over HTTP at once | All were stored and read back in 4 s, in 178 MiB. |
| 504 states of 2 MB from the library of 0.6 | All were stored, in 226 MiB. |

## What stands in the way

On those six servers it was the network. Bare TCP among them brought each 245 to 440 MB/s, so the slowest needs 31 s for its 7.7 GB, and even scattering makes it everybody's pace. From the tenth second, the resumed jobs' fetches took a third of that. They now yield to a backlog of saves, while one of those has a deadline. At first they yielded to any backlog, which steady savers never end ([3541](../bugs/3541-resumes-yield-to-steady-saves.md)).

A gateway could also send a state's pieces only to shards that it leads, for three crossings in place of 3.8. The mapping would then have to be stored with each value.

The runs on six servers were made before these changes to the turns' deadlines and weights.
