# When the servers fall behind

## The questions for separate machines

Three million slots and their servers do not fit on 32 cores, and one disk cannot stand for six. That leaves these questions, which take six servers, eight computers for the fleet and one owner, of eight cores each.

1. With three million slots, is the rise of the settles the servers' doing, or that of a full load generator? Which work fills the busiest loop?
2. Where does the main job's time go at full size, before and after each big change?
3. Do six disks store a wave of 12 GB within its notice, beside a neighbour?

All runs have TLS and default settings, and are single. The machines are virtual, and their tunnels use their own cores. [The benchmark's README](../../bench/README.md#where-the-time-goes) defines the phases.

## Before the work

These ran on 522e53ee. **The host stole a third of the servers' time,** and over half of two of them, so they are harsher than the runs of 0.6, where it stole a fifth.

### The main job

This is [the usual command](where-the-time-goes.md#the-table). **It took 280 s, against a limit of 157 s, which is 1.8 times,** and a slot lost 47.6 s. The limit is when the healthy machines had been on for as long as all jobs need. The audit passed. Release 0.6 took 220 s and lost 42.9 s on other machines.

| | Connect | First jobs | Steady | End | Exit |
|---|--:|--:|--:|--:|--:|
| Half of the machines had finished, s | 5.0 | 5.3 | 158 | 197 | 202 |
| 90% had | 9.3 | 10.5 | 163 | 212 | 214 |
| The last had | 11.7 | 12.9 | 178 | 280 | 280 |
| **The long tail** | 2.4 | 2.4 | 14 | **68** | 66 |
| **Slots, up to the 90%:** computing, % | 91.6 | 86.6 | 94.4 | 11.3 | 1.1 |
| Connecting | 2.1 | 3.0 | 0.1 | 0 | 0 |
| Waiting for a job | 6.3 | 10.4 | 2.8 | 1.7 | 0 |
| Waiting for others, with no job to come | 0 | 0 | 2.8 | 87.0 | 98.9 |
| **Servers' processors:** computing, with garbage and scheduling, % | 10.2 | 16.9 | 12.4 | 12.6 | 9.5 |
| Sending | 9.3 | 9.9 | 4.6 | 3.4 | 3.1 |
| Files, and waiting for a disk | 3.4 | 3.0 | 2.4 | 3.8 | 6.1 |
| The tunnels and the rest of the kernel | 9.3 | 9.8 | 9.6 | 9.5 | 9.2 |
| Stolen | 32.9 | 31.1 | 32.4 | 23.8 | 22.1 |
| Idle | 34.9 | 29.4 | 38.6 | 46.8 | 50.0 |
| **The busiest server's loop** was busy, % | 69 | **99** | 80 | 80 | 66 |

| A worker waits for | Median, ms | Slowest 1%, ms | Longest, ms |
|---|--:|--:|--:|
| Its connection | 78 | 1,020 | 1,950 |
| A slot's first job | 266 | 16,712 | 38,535 |
| Its next job | 0.04 | 6,554 | 72,876 |
| A finish to be confirmed | 803 | 6,291 | 40,632 |

The last to get a first job had booted last. The last to end was a slow machine with a job of 59 s, whose winning copy can only have begun at about second 221. Sixteen jobs ended only after second 270. That fits healthy copies of the longest jobs which were replaced at one and a half late ages, seconds before their ends, where 0.6 [replaced their slow holders](../jobs/a-copy-only-helps.md#the-model-of-campaigns). This is inferred, and cost under 0.1% of the bill, since only 3,000 slots were still paid for. Each wave's replacements kept the fleet 5 to 18% idle for 40 s, with up to 5,900 `rd`s and 3,100 renewals a second.

### Three million slots

```sh
shardline bench fleet --slots 3000000 --job-length 30s --longest-job 60s --boot 30s --work 120s --stock 30000000 --duration 420s \
  --collectors 8 --second-copies --slow 0.5 --hung 0.5
```

**The cluster collapsed at second 40, and never recovered.** From second 150 until the run was cut off at 420, about 1% of the slots were busy, so it has no audit. The load computers had one to three cores idle, which rules them out, and so had the servers.

| Second | What happened |
|---|---|
| Before 20 | The two stolen servers were judged slow, one of them for round trips of 9 ms against 1.9. They gave up their leaderships and clients. |
| 20 to 40 | The other four had 12,000 clients each and loops that were 70 to 90% busy, and kept up. |
| 41 | One of the four was judged slow, for round trips that its own load had made long. It dropped 10,500 clients and all 16 leaderships within 5 s, and the others reached their limit of connections. |
| From 50 | Each machine that moved sent its unanswered settles again, and its earlier ones stayed queued. A node with 13,000 clients held back up to 65,000 calls and 1.4 GB, stopped reading for lack of memory, and so lost more clients. |
| At 110 | A server spent a quarter of its time on handshakes, and a quarter on garbage. Leaders got 500 to 5,000 commands a second. |

### The wave of 12 GB

```sh
shardline bench fleet --slots 20000 --machine-slots 8 --job-length 1000h --stock 21000 --save-every 30m --state-bytes 2000000 \
  --preempt 30 --waves 1 --waves-from 15s --waves-to 30s --noticed 100 --grace 20s --duration 110s
shardline bench single --workers 4 --rate 100 --duration 100s    # the neighbour
```

**1,081 of 6,000 jobs resumed.** There were 135 elections, and the neighbour's slowest 1% took 32 s from when they were due. The disks wrote 60 to 290 MB/s each, while no loop was over half busy. Here too, nodes were judged slow and dropped their clients. The audit passed.
