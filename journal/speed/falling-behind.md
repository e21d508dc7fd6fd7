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

## After the work

| Part | Its journal |
|---|---|
| Large states take turns | [waves-of-saves](waves-of-saves.md) |
| A slow reply causes no further request | [fuller-requests](fuller-requests.md) |
| Busy nodes keep their clients, and a slow one sheds only what the others can take | [boots-and-restarts](boots-and-restarts.md) |
| A held settle is not copied when its members leave | [cost-of-an-overload](../requests/cost-of-an-overload.md) |
| Followers are applied on another core | [followers-off-the-loop](followers-off-the-loop.md) |
| Small saves, and plain operations | [the-cost-of-a-small-save](../jobs/the-cost-of-a-small-save.md), [plain-operations](plain-operations.md) |

Each run had other machines unless it shares a build with another, so **the stolen time explains part of every difference.** Nothing was run with as much stolen as in the collapse.

### Three million slots

| Build | Stolen in steady work, % | Took, s | The bag was empty at | Idle before that, % of the bill | Workers that ended | Audit |
|---|--:|--:|--:|--:|--:|---|
| 522e53ee | 10 to 60, by server | Collapsed | | | Not reported | None |
| 412cd032, with most of the changes | 8 | 210 | 121 | 0.11 | 0 | Passed |
| 593f1a81, with sick machines' copies first | 14 | **274** | 167 | 16.7 | **2** | Passed |
| ca52d90d, with a new profile for the compiler | 4 | **190** | 121 | 0.10 | 0 | Passed |

The limit is 136 s, so the last run took 1.4 times that, and met the target of 205 s. **The run before it did not.** One of its servers could send only 103 MB/s, against 205 to 379 for the others, and had lost over half of its cores to the host just before. The busiest loop was full from second 90, finishes took up to 77 s, and two workers that were leaving gave up after 12 s. It did catch up.

| ca52d90d | Connect | First jobs | Steady | End | Exit |
|---|--:|--:|--:|--:|--:|
| Half of the machines had finished, s | 15.0 | 15.0 | 122 | 173 | 177 |
| 90% had | 27.1 | 27.3 | 129 | 178 | 189 |
| The last had | 30.0 | 30.2 | 153 | 189 | 190 |
| **The long tail** | 2.9 | 2.9 | 24 | 12 | 0.2 |
| **Slots, up to the 90%:** computing, % | 99.1 | 99.3 | 98.6 | 20.6 | 0.1 |
| Connecting | 0.3 | 0.1 | 0 | 0 | 0 |
| Waiting for a job | 0.6 | 0.6 | 0.4 | 2.9 | 0 |
| Waiting for others, with no job to come | 0 | 0 | 1.0 | 76.5 | 99.9 |
| **Servers' processors:** computing, with garbage and scheduling, % | 15.7 | 20.8 | 17.7 | 19.9 | 13.5 |
| Sending | 8.8 | 9.6 | 4.8 | 5.1 | 3.5 |
| Files, and waiting for a disk | 3.2 | 3.4 | 3.7 | 4.2 | 1.6 |
| The tunnels and the rest of the kernel | 17.1 | 16.7 | 16.7 | 15.9 | 13.1 |
| Stolen | 11.3 | 14.4 | 3.9 | 3.6 | 1.7 |
| Idle | 43.9 | 35.1 | 53.3 | 51.4 | 66.5 |
| **The busiest server's loop** was busy, % | 64 | 92 | 58 | 77 | 68 |

A finish took 709 ms to be confirmed, and the slowest 1% took 2.1 s, against 57 s in release 0.6. The last machines to end had the longest jobs, and 39% of the last 1% were sick. The end took 68 s, with a longest job of 60 s.

### The main job

This is ca52d90d. **It took 269 s, against a limit of 157 s, which is 1.7 times,** and a slot lost 39.6 s. The audit passed.

| | Connect | Steady | End | Exit |
|---|--:|--:|--:|--:|
| Half of the machines had finished, s | 5.0 | 154 | 191 | 194 |
| 90% had | 9.0 | 157 | 204 | 206 |
| The last had | 10.1 | 168 | 268 | 269 |
| **The long tail** | 1.0 | 11 | **64** | 63 |
| **Slots, up to the 90%:** computing, % | 98.5 | 97.9 | 13.4 | 1.1 |
| Connecting | 0.6 | 0 | 0 | 0 |
| Waiting for a job | 0.9 | 0.2 | 1.8 | 0 |
| Waiting for others, with no job to come | 0 | 1.8 | 84.9 | 98.9 |
| **Servers' processors:** computing, with garbage and scheduling, % | 14.8 | 10.7 | 12.0 | 5.3 |
| Sending | 6.5 | 3.0 | 3.0 | 2.2 |
| Files, and waiting for a disk | 4.1 | 2.9 | 3.5 | 1.9 |
| The tunnels and the rest of the kernel | 17.5 | 11.9 | 11.3 | 8.6 |
| Stolen | 5.5 | 5.4 | 14.5 | 15.5 |
| Idle | 51.5 | 66.0 | 55.7 | 66.3 |
| **The busiest server's loop** was busy, % | 60 | 50 | 62 | 47 |

The first jobs were all there 0.1 s after the connections.

| A worker waits for | Median, ms | Slowest 1%, ms | Longest, ms |
|---|--:|--:|--:|
| Its connection | 16 | 126 | 283 |
| A slot's first job | 34 | 140 | 274 |
| Its next job | 0.03 | 655 | 57,672 |
| A finish to be confirmed | 713 | 1,909 | 4,129 |

**It is 49 s longer than with release 0.6, though it loses 3 s less a slot.** Seventeen jobs again ended about 55 s after all others, and the last was one of 59 s on a slow machine.

### The wave of 12 GB

From the third row on, the runs have `--stock 20000`, so that every stored state is resumed, and the neighbour has 64 workers at the same rate, since four fell behind their schedule. The last column is bare TCP between all six servers at once, just after the run. All audits passed.

| Build | States stored, of 6,000 | The neighbour's p99 for a write and a take, ms | Into each server, MB/s |
|---|--:|---|---|
| 522e53ee | 1,170 | 31,982 and 528 | |
| 412cd032, with turns | 3,956 | 2,376 and 99 | |
| 3082ee5b, with the second write put off | 3,828 | 166 and 155 | 245 to 441 |
| 593f1a81, with fetches that yield | 1,514 | 81 and 49 | 103 to 379 |
| 1c2b5a46, with the second write at once again | **4,784** | **934 and 676** | 138 to 449 |

In the last run the logs took 29.0 GB, which is the bytes of 4,830 states on three replicas, so 99% of what was logged became whole. The largest node had 2.7 GB. A wave of 6 MB states was started too, but its load computers missed the owner through a fault of my script, and it was not repeated.

## What stands in the way

- **A wave writes each state twice.** In the last run every disk wrote 393 to 426 MB/s, half of it for checkpoints, and the neighbour waited behind that. Putting the second write off mended both, but [could wedge a node](waves-of-saves.md), and was undone. It needs room that is really held.
- **The slowest server sets a wave's pace,** since pieces scatter evenly. A state crosses the network 3.8 times, so 12 GB is 7.7 GB into each server, or 385 MB/s for 20 s. These machines' tunnels carry about that at best.
- **One half-speed server still holds up three million slots.** Its loop fills, and its shards keep their share of the jobs.
- **A healthy copy of one of the longest jobs is probably replaced** at one and a half late ages, seconds before its end. That fits both runs of the main job, but the runs of those jobs were not traced. Release 0.6 gave up the slow holder instead, which could stop a healthy run. Waiting longer would lengthen the end beside hung machines, so the cure is a third run that replaces none. The model has since [confirmed that, and it is mended](../bugs/3691-healthy-copy-is-replaced.md).
- **The end is nearly all of the loss.** Machines are paid for until their own last job ends.
- A bag of under a million jobs still has one leader. [Dealing jobs out](../wide/dealing-jobs.md) was not tried on separate machines, since the home's node had only 7% more loop time in the main job.

These runs took 112 core-hours. [The other targets](targets-of-07.md) were measured on one machine.
