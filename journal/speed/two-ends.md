# A fleet's two ends

## The problem

[A million slots](whole-bill.md#a-million-slots) lost 52 to 62 s each. With jobs of up to 30 s, about 23 s of that is the last round itself, in which slots idle until the longest job ends. The guess for the rest was that idle slots' claims crowd out other requests. **That guess was wrong:** a claim that waits costs nothing. The causes were found by counting each kind of request every two seconds, first with 50,000 slots on one starved core, and from [the profiles of real machines](where-the-time-goes.md).

| Cause | How it showed | Now |
|---|---|---|
| Nothing was granted ahead once free jobs were fewer than claimed ones, which is a whole round before the end. | Settles rose from 1,400 to 3,700 a second, and commands from 500 to 2,200, while the bag still had jobs. | A shard keeps back only what it hands out in a second (`match/ahead.go`). |
| A refused ask was followed by a claim, on any shard. | A machine's running jobs were scattered, so their finishes could not share a request. | It asks its own shard again. |
| A dry machine sent each finish alone. | Requests peaked after the last job had started. | It gathers them while replies queue, but for its last. A quiet cluster delays nothing. |
| Each take sorted all of its shard's offers. | 19% of the busiest node as the bag emptied. | A heap, with each rank looked up once. |
| Collectors visited shards in strict turn. The hint that should keep one on a full shard went by bytes, and a full batch in columns has under half. | A fifth of the results, those beside the jobs' home, were collected only after the last job. | Every other take goes to a shard with a backlog, and the hint goes by what is left. |
| Each machine's `wait` asked every shard for its marks, at its start and at the end. A first claim that took 100 ms added a `count`. | 1,000 counts a second during the boot. | Equal waits share one verdict, and the 100 ms grow with the round trip. |
| [Handshakes kept a guessed pace](../cluster/crowds.md#a-share-of-the-cores-for-06), which fell as the cores filled. | 817,000 slots busy at 12 s. | They get a third of the cores. |
| A copy that had waited took the first idle worker, and on one host none was preferred. | The last 24 jobs held a million slots for 52 s. That this was the cause is by reading. | It takes the best of four. |

The boot was probably slower than 0.5's because the questions of the waits filled the cores, which lowered the pace. That was not tested apart.

## Measurements

Every row is **one run**, and passed its audit. The machine was a virtual one with 32 EPYC cores. "Before" is b61b6347. "First step" has all but the offers, the collectors and the copies. "All" also has early builds of the rounds and of renewed stocks, and the patch below. The changes were not timed one by one.

| A million slots | Build | Lost a slot, s | Busy at 12 s, thousands | Last exit, s | Collectors | Cores waited for their host, s |
|---|---|--:|--:|--:|---|--:|
| Calm, `--work 40s --longest-job 20s --second-copies`, servers on 12 cores | Before | 28.0 | 817 | 1.9 | Stood still for 12 s | 110 |
| | First step | 18.7 | 988 | 0.6 | A fifth came last | 247 |
| `bench/whole-bill.sh million`, which kills one of three servers at 50 s | Earlier runs | 52 to 62 | | 2.2 to 5.5 | Stood still for 20 s | |
| | First step | 47.5 | 999 | 0.5 | Stood still for 16 s | 14 |
| | All | 52.1 | 999 | 0.6 | Kept up until 60 s, and were then up to 12 s behind | 117 |

**With a server killed, the end is hardly better.** As the bag empties, the two servers that are left still get 56,000 settles a second, and then hold back 33,000 calls for 10 s while they use under 9 of 12 cores. So one loop is the limit, probably that of the jobs' home. That stretch was not profiled.

**Servers with four cores in all miss the 0.5% by far.** In 40 s with `--longest-job 12s`, "before" lost 60% with 10,153 worker errors. The first step lost 39% with none, but had 21 unplanned elections: all machines connected, and the servers were then saturated at 70 µs a job. "All" lost 97%, in a run whose cores waited 776 s for their host. Only 4,000 machines had connected by 22 s, and reads and renewals then swamped the nodes. The host may be the cause, but so may the pace, which charges stolen time to handshakes. [That was a real collapse](small-servers.md), and is mended.

The collectors' change was measured alone, on one node with three million tuples on one of 64 shards and a trickle on all. Two collectors took 46,000 a second from that shard before, and 1.3 to 1.7 million after.

## Results beside their jobs

[A patch](two-ends-early-parts.patch) widens a bag of results from 100 deliveries a second, where it now needs 5,000 jobs. It was **not adopted.** It gives up the bag's one order, and showed no gain: one worker that waits for each job did 229, 244 and 260 jobs a second in 10 s with it, and 228, 344 and 411 without, on a contended host. Whether the bag widened in those runs was not checked. Answering a finish before its delivery would keep the order, but not the promise that results are visible by then.

## What stands in the way

- **The last round itself.** Every machine stays until the longest job ends. Only letting idle machines leave would save that, and an exit would then no longer mean that the campaign is over.
- **The home shard** has the first million jobs of a load, so it is the hottest and the last to run dry.
- **A vanished machine** is noticed only after 10 s, so one lease is out of reach for jobs that do not save. Surveys every second, instead of every three, should take the 16 s to about 12. They were not adopted, because of the next point.
- **Each gateway's survey walks all of a shard's claims.** With three million slots on real machines, that filled the home's loop, and its late finishes then looked like stragglers. Gateways should share one walk.
- **Copies still land on slow machines.** On real machines, about 20 jobs held the fleet for 77 s after the choice among four, so that did not cure it. The late results were cured there.
- **Second copies are a third of the requests in the tail.** They cost 1% of the work, but a tenth of the last round's slots get one, and nearly all lose.
- **A client that waits half a second for its handshake starts again.** A burst beyond the pace so pays for several tries.
