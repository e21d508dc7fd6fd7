# Measuring a fleet's lost time

## Problem

The target is a share of paid slot time, on a million slots with preemption and cut links. `bench campaign` has workers of one slot in one process, and sees only the gaps between two jobs.
It misses a slot that never gets a job, and a run whose result is thrown away. The new benchmark had to fit one machine, need no root, and measure release 0.3 by the same rule.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is a machine? | One `Work` on one connection, with about 260 to a process. A million slots took 20 GB in 62 processes. | A process each: 16,000 Go runtimes. One process for all: its garbage collection would stall the whole fleet. |
| How does a machine fall silent? | Its sockets set `IP_MINTTL` to 255, so the kernel drops what reaches them, and the benchmark holds back its writes and its hang-up. | Holding bytes back alone, or a proxy: the kernel goes on acknowledging, so nodes take the machine for a busy one, and keep its claims. Closing the socket tells them 10 s too soon. A firewall needs root, and so does a socket filter on some kernels. |
| Which run counted? | The one that the library confirmed. If none was, the collected results decide. All runs of a job have one length, so the choice among them changes no total. | The library's word alone: a machine may die between a finish and its answer. A tag in the results would change the workload. |
| What of the runs at the end? | Slots start no more jobs, and the workers stop only when the last runs have a fate. | Stopping at once hides every loss among a million runs under way. Cancelling `Work` and letting handlers end would charge release 0.3 for bug 499. |
| Is a job that oversleeps idle? | No, but the time is shown as `overrun_percent`. | It would measure the load generator. |
| Does a notice lose the running jobs? | They were under way when the machine went, so they are shown apart, as `stopped_percent`. With `--grace`, the slots that wait for the last job are idle. | |
| How is release 0.3 measured? | The same source is built into its tree. | A second driver would be a second rule. Today's library on old servers would miss most of the difference. |

Release 0.3 stops every loop of a process for one suspect, which would have multiplied bug 513 by 260. The build script changes that one line in the release's favour.

## First runs

These are single runs on three shared CPUs, with the nodes. They only show that the benchmark sees the known faults.

| Run | Release 0.3 | With bugs 499 and 513 fixed |
|---|--:|--:|
| 10,000 slots for 90 s, 30% preempted, two nodes join: lost in all, and in the last 10 s | 1.3% and 6.8% | 0.19% and 0.02% |
| 500 slots, jobs of 0.25 s at 240 ms: idle | 52% | 53% |
| The same with machines of 16 slots, and of 4 | | 32% and 1% |
| A site is cut off for a minute: its runs discarded | | 100% |
| 6,200 slots with parameters of 200 KB behind 100 Mbit/s: idle | | 90%, which is what that link allows if each job gets a copy |

## A million slots in calm

Release 0.3 (05dc9b3) and 4a433707 took turns, 0.3 first, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. The fleet was 16,130 machines in 62 processes, with jobs of 10 s.

```sh
timeout -k 2 130 taskset -c 12-31 shardline bench fleet --server-cpus 0-11 --json --data "$(mktemp -d)" \
  --slots 1000000 --duration 40s --warm-up 20s --timeout 25s
```

**Release 0.3 collapsed in all three runs.** Its clients found the cluster out of reach, and each run was killed at the time limit. So none was verified, and only the progress lines remain.

| Build | Run | Busy slots at 10, 20, 30 and 40 s | Jobs collected by 40 s | Whole run, s | CPU time, s | Wait for the host's CPUs, s |
|---|--:|---|--:|--:|--:|--:|
| 0.3 | 1 | 88,063; 18,145; 3,882; 1,023 | 1,791 | Killed | 2,654 | 7.3 |
| 0.3 | 2 | 211,030; 41,503; 8,832; 2,304 | 11,055 | Killed | 2,872 | 19.4 |
| 0.3 | 3 | 267,883; 53,302; 11,168; 2,871 | 15,276 | Killed | 2,958 | 1.2 |
| 4a433707 | 1 | 413,081; 467,539; 412,190; 296,936 | 1,122,806 | 122 | 2,220 | 2.0 |
| 4a433707 | 2 | 398,432; 407,166; 365,527; 253,791 | 959,967 | 120 | 2,194 | 33.2 |
| 4a433707 | 3 | 417,040; 455,322; 410,990; 339,248 | 1,141,696 | 119 | 2,215 | 1.5 |

**4a433707 stays up, but misses the target of under 1% idle at 40 µs a job by far.** All three runs were verified, with no unplanned election in the 40 s, and no time in discarded or unstored runs.

| From 20 to 40 s, unless it says otherwise | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `lost_percent`, all of it idle | 58.6 | 66.4 | 58.3 |
| `idle_percent` in each 10 s from the start | 36, 56, 55, 62 | 37, 59, 61, 72 | 36, 56, 56, 61 |
| `jobs_per_s` | 28,208 | 23,484 | 30,431 |
| `server_us_per_job` | 363 | 424 | 338 |
| `server_cores` | 10.24 | 9.95 | 10.28 |
| `server_written_mb_per_s` | 91 | 84 | 102 |
| `max_wait_ms` | 20,000 | 20,000 | 20,000 |
| `overrun_percent` | 0.002 | 0.002 | 0.002 |
| `unended_percent` | 0.010 | 0.009 | 0.012 |
| `largest_node_mib`, from the start | 1,796 | 1,862 | 1,785 |
| `worker_errors`, in the whole run | 0 | 0 | 6 |
| Every machine was off at, s | 111 | 109 | 107 |

The host was most contended in run 2, which may be why that is the worst. Run 3's errors came as the workers stopped, from 105 s on. The first said that the cluster had not answered for 12 s, and the others' texts were not kept.

Each kill of release 0.3 left three processes, presumably its nodes. Leftover processes were to be ended between runs, and none remained after the next run. They were not counted before it, so an overlap is not ruled out.

### The next bottleneck

No profile was taken, so the causes here are inferred.

- **The servers' time for a job comes first.** The fleet needs 100,000 jobs/s, which allows 120 µs each on 12 cores. At 363 µs those cores could do 33,000, and the runs are near that. The suspect is small batches: an average machine here ends at most six jobs a second, so few finishes can share a request. Count the requests for each job and take a profile before changing the loop.
- **Finishes queue up.** About 410,000 busy slots end some 41,000 runs a second, and 28,000 were confirmed. Idle time was still rising at 40 s, and the last machine was off about 70 s later. So this is no steady state, and a longer run may lose more.
- **Some slots starve.** The longest wait is the whole measured window.
- **One shard holds the bag, and allows a million claims.** These figures cannot tell whether that limit was reached, or how busy that shard's loop was. A run with `--keyed` would.
- Jobs did not oversleep, so the load generator had CPUs enough. The disk's waits were not measured.

### Not measured

The runs above used up the time on that machine. So there are no figures for 250,000 slots with jobs of 1 s, or for 100,000 slots with `--preempt 30 --kill-leader`.
With these flags, a collapsed run may go on for 160 s after the jobs are loaded, so allow it 200 s.

### Building release 0.3

At 4a433707, `bench/build-fleet.sh` fails with `f.conclude undefined`: 087054cd moved that code to a file that the script does not copy. The function only prints the report. For these runs it was added to the release's checkout by hand, and the script now copies it.
