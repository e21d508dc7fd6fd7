# Large servers

## The problem

A node's back half runs on one core, and applies every entry of every shard that the node holds. Through `Work` in a keyed space, all three nodes' back halves were 92 to 97% busy
while the cluster used 8 of its 12 cores. A lab's servers have 32 to 128.

## Options

- **More gateway loops.** A prototype gained at most 4% on 12 cores. The gateway is not what is full.
- **More shard loops in one node,** sharing one log and one store. Not built. It would replace the node's two halves, and needs a simulation that interleaves loops.
- **Several nodes on a machine.** Six nodes with three replicas divide the applying as two shard loops in each of three nodes would. They also pay for more logs and more packets, so they show the least that such loops would give.

## Measurements

`bench campaign --keyed --form work --workers 96`, 64 shards, data in memory, runs of 3 or 4 s on a shared machine, at 4313d9c.

| Nodes; CPUs for all of them | Thousand jobs/s: median (each run) | Cores used |
|---|---|---|
| 3; 6 | 202 | 5.4 |
| 3; 12 | 281 (136, 194, 240, 242, 271, 275, 281, 282, 286, 289, 290, 292, 293, 294) | 7.0 to 7.7 |
| 6; 12 | 346 (218, 304, 346, 373, 382) | 9.9 to 10.1 |
| 9; 12 | 305; 311 | 9.4; 10.3 |

The runs at 136, 194 and 218 used only 3.8 to 6.3 cores. Other programs shared those CPUs, but that was not shown to be the cause.

A job costs about 27 µs with three nodes and 29 with six. So loops that shared a log and their connections could save a tenth at most over several nodes, and several nodes already fill
the machine. With nine the CPUs were full, and a job cost 32 µs. A plain bag is one shard, and gains from neither.

On a quiet machine, on disk and with 256 workers, one run each at f67c19c:

| Thousand jobs/s | 9 CPUs | 18 CPUs |
|---|--:|--:|
| 3 nodes | 164 | 270 |
| 6 nodes | 294 | 402 |
| 9 nodes | 319 | 420 |

The three nodes on 9 CPUs had four threads each, and used only 6.3 cores. On the shared machine that case made 269 and 307 with four threads, 327 and 324 with six, and 268 and 375 with
nine. That proves nothing, but six did no harm with single jobs, so a node now keeps at least six.

## The first choice

Several nodes. Those that advertise one host now divide its processors by themselves (`server/threads.go`; the figures are in [the beat](beat.md#a-busy-node)).

That needs an operator, who starts one node for every three or four cores, and gives each its own folder, port and share of memory. Nothing larger than 18 CPUs was measured.

## One node that uses more cores

A third of the loop's work has since moved to other cores, with no flag: see [unpacking ahead](unpacking-ahead.md), which also says why shards were not applied in parallel then. [Followers now are.](followers-off-the-loop.md)

`bench campaign --form work --keyed --jobs 1000000 --workers 64 --duration 7s`, 64 shards, a quiet EPYC of family 25, and the load on the other CPUs.

| Thousand jobs/s (each run); cores used | 9 CPUs | 18 CPUs | Gain |
|---|---|---|--:|
| 3 nodes, before | 404; 8.0 | 526 (536, 515); 10.0 | 1.3 |
| 6 nodes, before | | 725; 13.8 | |
| **3 nodes** | 553 (537, 553, 566); 7.8 | 767 (695, 769, 767); 12.9 | **1.39** |
| 6 nodes | 499; 7.9 | 809 (821, 796); 14.4 | 1.62 |

The figures before are from an earlier sitting, except the 515, when the host was contended. The 404 came early in its sitting and is probably low.

**The choice is one node, up to six cores each.** Six nodes had done 38% more than three on 18 CPUs. They now do 5% more there, and 10% less on 9. That is not worth
making `serve` start several nodes, each with its own folder, port and place in the cluster. Larger machines were not measured, and there several nodes should still win.

**The target of 1.7 is missed.** A job costs 14.1 µs on 9 CPUs and 17.4 on 18, and with six nodes 15.8 and 17.9. The likely cause is memory that crosses between
the processor's caches, since each node allocates and copies about 3 KB a job; that was not shown. At that cost, 18 CPUs that were as full as the 9 would give 1.6.

The loops are also 82% busy on 18 CPUs. Of their 12.4 s in a profile of 5 s on three nodes:

| | s |
|---|--:|
| Applying on followers: claims, takes, small outs and decoding | 3.7 |
| Applying on leaders, with the copy of a collector's answer | 2.5 |
| Receiving packets, with their checksums | 1.3 |
| Raft's steps and starting the log's writes | 1.2 |
| Serving calls | 1.1 |
| Encoding packets | 1.0 |
| Allocating, within all of these | 2.0 |

Tried besides, and kept: a whole block is removed without touching its index, and the gateway's half makes the copy of a large local answer. Each had been about 3% of the loop, and neither was timed alone.

Not tried: checking packets' checksums on the peers' reader (about 5% of the loop), and applying on followers in parallel (30% at most). Neither lowers the cost of a job, so neither
would reach 1.7 alone. Fewer copies would help both limits.
