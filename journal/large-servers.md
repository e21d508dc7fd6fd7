# Large servers: several nodes, not more loops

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

## The choice

Several nodes. Those that advertise one host now divide its processors by themselves (`server/threads.go`; the figures are in [the beat](beat.md#a-busy-node)).

**This does not yet work with no flag.** An operator starts one node for every three or four cores, and gives each its own folder, port and share of memory. Nothing larger than 18 CPUs was measured.
