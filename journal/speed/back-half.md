# Where a finish's milliseconds go

The main number is bounded by latency: the servers never use more than 9 of their 12 cores. This page has the timeline of a finish, and what was
tried against each part in a node's back half. [front-half.md](front-half.md) has the gateway's side. J is the jobs' shard and R the results'.

## Method

Three nodes on 12 CPUs over one virtual disk, built without the compiler's profile. A patch, which was not kept, stamped some 30 steps of every fourth
finish with the machine's monotonic clock, and a script joined the nodes' logs.

Separate runs could not rank designs. One build gave 161,000 and 175,000 jobs/s three minutes apart, and on a machine with nothing else on it the sync's time
moved by half from run to run, and every other step with it. So most designs were switches in one build, set at random every 160 ms. A regression over
neighbouring slices gives each switch's effect, with its standard error. *Quiet* marks separate runs on the other machine, which is slower.

## The timeline

Means of the fastest nine finishes in ten, in µs, at 12f5302. The steps of a commit are summed over J and R, and follow the quicker follower.

| Step | One worker | 106,000 jobs/s | Its slowest 2% | 184,000 jobs/s |
|---|--:|--:|--:|--:|
| The keep-best's read | 0 | 850 | 1,610 | 1,430 |
| Gateway to J's leader | 80 | 250 | 410 | 420 |
| Waiting for an entry | 40 | 70 | 200 | 90 |
| Appends to a follower | 160 | 360 | 510 | 600 |
| Waiting for an earlier sync, and starting this one | 150 | 430 | 1,250 | 550 |
| Writing and syncing | 440 | 670 | 1,450 | 830 |
| Acknowledgements to the leader | 140 | 310 | 510 | 450 |
| Queueing for the three turns of each commit | 30 | 250 | 270 | 330 |
| From the acknowledgement to applying | 40 | 240 | 670 | 450 |
| Applying | 20 | 90 | 160 | 160 |
| The outbox's window | 10 | 40 | 110 | 60 |
| J's leader to R's, and back | 140 | 510 | 850 | 820 |
| J's leader to the gateway | 110 | 400 | 570 | 690 |
| The parameters' versions | 20 | 0 | 10 | 20 |
| **In the servers** | **1,390** | **4,480** | **8,600** | **6,900** |
| The worker's median; p99 | 1,570; 2,130 | 5,660; 16,500 | | 9,090; 24,200 |

Applying its own entries is 2% of a finish, and waiting for the loop 12%. The rest is ten hops and two syncs, and each grows with the load.

**Why a hop takes 250 to 400 µs.** In a trace of the kernel's scheduler at 176,000 jobs/s, a quarter of the servers' wake-ups went to a busy CPU, mostly the
waker's own. Those waited 176 µs on average and 1.5 ms at p99, against 5 µs on an idle CPU. So 2.5 threads were waiting while 3 CPUs were idle. We did not
find why the kernel passes over the idle ones. The servers behave as if they had about 9 full cores, and time that one step saves is spent in another queue.

## Under heavy load

About 183,000 jobs/s, one request a job. Two figures are from two runs, and the first of those had the spinning poller among its switches.

| Switch | Rate, ±0.6% | Time in the servers, ±2.5% | CPU a job, ±0.9% | Kept |
|---|---|---|---|---|
| Leaders answer before followers apply | +0.9; +1.1 | −6; 0 | +0.5; −1.3 | yes (5f1b0f0) |
| The peers' poller takes the back's turn itself | +3.1; +0.1 | −12; −2 | −3.4; −0.5 | no |
| The back writes its own packets | +0.8 | −3 | −1.3 | no |
| No send before the leaders' applying | −1.0 | +1 | −1.4 | no |
| `O_DIRECT` for the log | +0.3; +0.5 | +3; −3 | −1.9; −0.6 | no |
| A leader's own entries wait for its next write as a follower | +1.6; −1.8 | −8; +2 | −0.4; +2.7 | no; a lone worker stalled for 40 ms |
| Two entries in flight, not eight | −0.5 | +3 | −1.2 | no |
| The peers' poller spins for 0.5 ms | −4.4 | +16 | +19 | no |
| A timer slack of 1 µs | −0.1 | +1 | +0.8 | yes, for the lone worker |

In separate runs, these were lost in the noise: a thread that blocks on the peers' sockets outside Go's poller, 12 threads a node, Reno between nodes, time slices
of 100 µs, and yielding between replies. Two syncs in flight were not tried: the log's format takes a good batch behind a bad one for damage.

Applying shards on several cores was not built. With single jobs it could save part of that 12% at most, and for batches the unpacking of large entries moved
off the loop instead (`machine/preview.go`).

## Under light load

Here the CPUs are idle, and a hop that is removed stays removed.

**The busy leaders gather on one node** (`placement/gather.go`). J's leader then delivers to R's and to the best tuple's within its own turn.

| | Apart | Gathered |
|---|---|---|
| One worker, *quiet*: µs in the servers | 2,090; 2,010 | 1,620; 1,700 |
| 6,000 workers with jobs of 1.4 s, *quiet*, one run each: median and p99 in ms; cores | 5.3, 10.4; 2.09 | 4.5, 8.7; 1.94 |
| 176,000 jobs/s, one run each: µs in the servers; the busiest loop | 5,820; 62% | 6,490; 74% |

The worker's own gateway was sometimes the gathered node and sometimes not, which is worth 200 µs. The two hops that go are 190 µs on the quiet machine, and a whole round trip on a
network. Heavy loads gain nothing, so leaders part from 60,000 commands a second, where it was 20,000. That is far below the break-even, because one node would also send about 40% more
bytes. Only a level load is gathered, and a gathered leader is not pinned, so a campaign that starts or surges is spread at once.

**Timer slack.** An idle Go thread sleeps for 3 µs before it takes a goroutine that a running one has just woken, and Linux makes that 53. With a slack of 1 µs, a lone finish
took 7.6 ± 2.3% less time for 2 ± 2% more CPU. At 4,200 jobs/s it changed neither (0 ± 6% and −1 ± 3%). Spinning saved another 8% for 53% more CPU, and `O_DIRECT` 0 ± 2%.

What is left of a lone job is two syncs of 220 µs, 70 µs to start each or to wait for the collector's, four to six hops of 70 µs, and 200 µs in the worker and its socket.

## `Work`

With 6,000 workers a request carries about 8 jobs, and the loop of J's leader is 94% busy. Its profile at 426,000 jobs/s, before the last two rows below:

| Part of that loop | Share |
|---|--:|
| Applying J's entries; of that, looking for lease timers | 42%; 6% |
| Applying R's as a follower | 6% |
| Decoding calls and copying them into entries | 15% |
| Copying entries into the followers' packets, with checksums | 11% |
| Copying deliveries, answers and the gateway's packets | 14% |
| Raft and the rest | 12% |

The three nodes use 9.6 cores, or 20 to 23 µs a job, so 600,000 jobs/s would need all 12 even with a free loop. The workers move in waves, which leaves the slices' figures wide.

| Design | Effect | Kept |
|---|---|---|
| Leaders answer before followers apply | Rate +29 ± 19% and −38 ± 17%; with 64 workers −4 ± 6% | For single jobs |
| `O_DIRECT` | With 64 workers −18 ± 6%, though switching it has a cost of its own; *quiet*, 343,000 and 345,000 against 295,000 and 349,000 | no |
| A slice of 1 MiB for leaders | +18 ± 19% and +27 ± 17%; with 64 workers −7 ± 6% | no |
| 64 deliveries in flight, within the 8 MiB that 16 could hold. With 64 workers a message had waited 4.4 ms in the outbox | With 64 workers +10 ± 6%; with 6,000 no change | yes |
| A run of claims says whether it has timers; a leader prefetches for all of an entry's batches | The timers left the profile, and applying J fell from 31 to 27% of the clock; the rate did not move | yes |

With 64 workers the rate was 646,000 at first, and 637,000 with these switches at random, on 8.1 and 8.4 cores. The next designs are to hand entries to the sockets without a copy, and to merge small batches in the gateway.
Raft's own copy of each proposal was a tenth of the loop in another profile. Avoiding it means hiding the entry's size from its flow control, so it stays.

## Where that leaves the targets

*Quiet*, three alternated runs of 10 and 14 s. The later commit also has the work on the gateway, the library and the store. The lone worker's first seconds are before its leaders gather.

| | 12f5302 | 4786b97 | Target |
|---|---|---|---|
| Jobs of 32 ms: thousand jobs/s (p99 in ms) | 109 (100); 131 (30); 124 (34) | 133 (32); 128 (36); 132 (28) | 200 (25) |
| One worker: median in ms | 2.24; 2.38; 2.58 | 2.13; 2.21; 1.89 | 1.3 |

Both are missed, and so is `Work` with 6,000 workers. The first row's gain is within the noise. The machine matters more than any design here: on the shared one, in a calm
minute, the earlier commit held 184,000 jobs/s at 24 ms in a run of 12 s, and a lone worker took 1.44 to 1.57 ms, or 1.29 with its leaders gathered.

## Wrong guesses

- That applying held the finishes up. It is about half of a busy loop, but turns average 0.1 ms, and little waits for them.
- That shorter time slices and yielding helped. Separate runs suggested it, and switched runs showed a loss.
- That the first switched run had found two gains of a tenth. Both went in a second run without the spinning poller.
