# The rehearsal with a million slots

## The questions for real machines

On one machine of 32 cores, [a million slots lost 0.16%](../workers/many-slots.md#three-runs-of-the-finished-loop) while a server died and 30% of the machines went. Three nodes and their load fill that machine, and share its disk. So it leaves these questions.

1. Does a default bag keep a million slots busy while 3 servers become 24, a far site is cut off, and a zone of eight is lost? That takes the 24 servers, four machines for the fleet, and one that loads, collects and checks.
2. Does a default bag hold 5 billion jobs, evenly and at the same speed? They need about 450 GB, and so the disks of all 24.
3. How many slots can 24 servers keep busy? The simulated machines need 20 GB of memory for each million, and more processors than one machine has.

The first cluster left two more, for which nine servers are enough. Three servers of four cores could not carry a million slots, so can three of eight? And does passing new clients on cure a fast boot?

The third cluster repeats the first and last questions on the release's code, and adds [verified rates for 3 and 24 servers](../cluster/joins.md#from-3-servers-to-24).

All three clusters were virtual machines with 4 GiB for each core, joined by tunnels with round trips of 2 ms or more. The tunnels use the machines' own cores, and processors differ by up to twofold. Every figure is of one run.

## The result

**On f4b807be, a million slots lost 0.90% of their paid time in 15 minutes, and 0.006% in calm.** The targets were 2% and 1%. Of 112,239,999 jobs, 86,182,113 had their 22 right results once, and the rest were in the bag, once and unchanged. None was parked, and the best score was right.

[The flags](../../bench/README.md#a-fleet-on-real-servers) gave 16,135 machines of 16 to 192 slots, and log-normal jobs of 10 s, which is 100,000 jobs a second. TLS was on, and all settings were the defaults, in a new space without keys. The jobs were loaded first.
The first three servers had eight cores, and the other 21 had four. Parameters were small, and one changed each minute.

| Seconds | What happened | Lost, % | Points of the total | Longest wait of a slot, s |
|---|---|--:|--:|--:|
| 0 to 65 | The fleet booted on three servers. | 3.3 | 0.135 | 10.5 |
| 150 to 170 | They became nine. | 0.57 | 0.013 | 6.4 |
| 270 to 290 | Those became 24, in three zones. | 0.017 | 0.000 | 1.2 |
| 360 to 560 | 30% of the machines went in six waves, half without notice, and were replaced. | 0.46 | 0.105 | 11.8 |
| 660 to 730 | A tenth of the slots, at 240 ms and 1 Gbit/s, were cut off for a minute. | 7.9 | 0.638 | 64.6 |
| 770 to 790 | A zone of eight servers fell silent for good. Its replicas were rebuilt a minute later. | 0.20 | 0.005 | 9.0 |
| The other 505 | | 0.006 | 0.003 | 1.8 |

No time went to discarded runs, and the far site was busy 3.6 s after its link returned. In the worst second after the zone's loss, the rate was 85%. Runs that were under way on preempted machines were a further 0.25%, which the target leaves out.

**Nearly all workers were simulated:** the real Go loop on a connection for each machine, with jobs that sleep, on four computers. The real workers' jobs also only waited.

| Workers | Machines | Mean slots | Lost, % |
|---|--:|--:|--:|
| Simulated | 16,087 | 960,521 | 0.90 |
| Python's `space.work` | 16 | 843 | **2.28** |
| `shardline work` | 32 | 2,012 | 0.97 |

Python's share includes starting its interpreters on cores that 300,000 other slots use. One load computer ran out of processors for 10 s after two of the waves, probably for that reason. That caused most of the waves' loss, and ten workers ended with an error, of which the five that were logged had failed to connect.
Jobs overslept by 0.34% of the paid time, which counts as work. Even with that, the loss would be 1.24%.

Three servers used 6.5 cores and at most 2.9 GB each, and 24 used 17 to 19 cores and 1.2 GB. The sampled metrics show no request refused as overloaded, and no unplanned election before the zone's loss.

## The ceiling

These had 24 servers of four cores, only simulated workers, jobs of 10 s and no fault. The fleet booted in 60 s, and knew three servers' addresses. All were verified.

| Slots | Commit | Jobs/s | Lost from second 70 to 120, % | With the boot, % |
|--:|---|--:|--:|--:|
| 2,000,000 | 1acb22fb | 200,000 | 0.018 | 0.1 |
| 4,000,000 | 1acb22fb | 399,000 | 0.012 | 1.1 |
| 5,600,000 | 1acb22fb | 555,000 | 1.33 | 8.1 |
| 5,600,000 | f4b807be | 561,000 | **0.18,** and 0.008 from second 90 | 2.8 |

In the third row, jobs were loaded during the run, and the bag ran low. A run of 7 million had the same flaw, and was abandoned before its start. **So the ceiling was not found.** The first limit is how fast a fleet may boot.

## From 3 servers to 24

These are whole, verified runs of `bench campaign --parts 8 --warm-up 8s --duration 15s` on f4b807be, with servers of four cores.

| Load for each server | Figure | 3 servers | 24 servers | Ratio |
|---|---|--:|--:|--:|
| 128 workers of `--form work`, and 8 collectors | Jobs/s | 400,000 | 3,720,000 | 9.3 |
| 500 workers of `--form reads --job-length 250ms` | The p99 of a finish, ms | 60 | 43 | 0.7 |

Both meet their targets, but a ratio above 8 suggests that these three machines were slow ones. Against the 498,000 of [an earlier three](../cluster/joins.md#from-3-servers-to-24), it is 93% of linear. The same luck may flatter the p99.
A practice run on nine mixed servers at an earlier commit did 962,000 jobs/s, and had a p99 of 110 ms.

## The harness

| Question | Chosen | Rejected |
|---|---|---|
| How do sites report? | Each process has its own connection to the owner, for the stream of runs that it otherwise writes to a pipe. Sites work out their machines from the same flags, and get only the time of the start. | Through the tuple space, as `bench campaign --parts` does. That would load what is measured, and a site that is cut off could not report. |
| How are real workers timed? | Their jobs call the simulator, which times them with the code that times its own, and answers with the scores. | A second account and a second docking function in Python, and a third in the shell. |
| Does `bench/rehearsal` go? | No. It has bad jobs, broken machines, urgent jobs and a shared counter, which the fleet lacks. | |
| How are 5 billion jobs checked? | By counts and a checksum of IDs, which any number of computers can add to (`bench/bigbag`). | The ledger: 20 GB, on one computer that would have to take every job. |

## The runs before it

Each row is one run with a million slots and jobs of 10 s, and every one was verified.

| Where | Commit | What happened | Lost |
|---|---|---|--:|
| One machine, with the nodes on 12 of its 32 processors | 71c9e0be | In 130 s: a boot of 20 s, three more nodes, a minute's cut, 30% preempted and a leader killed | **22.3%** |
| 3, 9 and then 24 servers, all of four cores | 71c9e0be | The whole schedule in 560 s | **9.5%** |
| Three servers of eight cores, and then six more of four | 2a377af6 and the swap below | A boot of 60 s and one join, in 170 s | 0.90% |

**The one machine** was 34% idle before the join and 52% after it, and recovered only by second 110. Its processors waited 158 s for the host's, its memory was fresh, and six nodes shared what three had nearly filled. No profile was taken.
The cut alone is about 4 points of so short a run. It had 15 unplanned elections, and 1,540 workers ended with an error. In a small repeat, the errors that were logged came from machines that booted or were stopped during the cut.

**Three servers of four cores were too small.** From 550,000 slots on, half the fleet was idle, and some slots waited 99 s. The join to nine took 40 s to cure that. From then on, calm cost 0.004%, the join to 24 cost 0.1% for 20 s, and the lost zone 0.12% for 20 s.
I took the limit for processor time, since the host and the tunnels left each server about two cores. That was only the second cause. The first was memory: a node had 2 GiB by default, whose share for claims ends at 600,000.
The final run therefore begins with servers of eight cores. **Three of four cores were not tried again.**

| Fault that the runs found | Evidence | Fix |
|---|---|---|
| The default memory capped the claims. | 3,000 refusals a second. Settles rose from 13,000 to 40,000 a second. | The default is now a third of the machine, up to 6 GiB. |
| A job that was asked for on an earlier connection cost a renewal and a read. | In the join, 14,000 renewals and 46,000 reads a second. The far site sent 174,000 of them after its cut, and was busy only after 6.2 s. | The loop swaps such jobs in one request. With 60,000 slots at 240 ms on one machine, those requests fell from 95,000 to 200, and the site was busy after 3.3 s, not 4.0. |
| The wait for a node grew with each silent one. | After the zone's loss, some machines were idle for 9.4 s, which fits five dead nodes in a row. | Clients now try the other nodes together. Merely keeping the wait short would still have cost 0.5 s for each dead node. |
| A booting fleet all came to the three nodes in its connection file. | At 5.6 million slots, those had five times their share of clients, and a fifth of the fleet was idle. | A node that must give up many clients passes new ones on. With 30,000 small machines booting in 20 s on nine servers, the last 5 s of the boot lost 1.1%, not 1.5, and the next 15 s lost 0.04%, not 0.2. |

The load machines are part of the figure. When one stalls, its jobs oversleep and then all end at once, and the wait that follows counts as lost. In the third row, nearly all the loss came in the boot, and most of it with such stalls.

## Five billion jobs

The 24 servers of four cores ran 71c9e0be, with 2 GiB of `--memory` by default, and the default space. Jobs had 50 bytes of text. "Flat out" is 3,060 loops with empty jobs for 30 s, beside 216 collectors.

| | 500 million jobs | 5 billion |
|---|--:|--:|
| Loading, jobs/s | 8.7 million, from four machines | 13.6 million, from nine |
| All data folders, GiB | 76 | 418 |
| The fullest folder against the mean | 1.08 | 1.03 |
| The largest resident memory seen flat out, GB | 1.56 | 1.55 |
| Flat out, jobs/s | 3,640,000 | 3,950,000 |

The folders were measured after the first flat-out run, with 390 million jobs left, and at 4.89 billion. That is 31 bytes for each copy of a job, logs included. The second run began with 5,007,112,651 jobs, which `count` gave in 60 ms.
Nine machines then took the remaining 4.88 billion in 116 s. The counts and checksums of 5,117,000,000 jobs and 5,177,377,216 results were right. No fault was injected.

**`export --drain --follow` keeps up with a million slots.** Beside that bag, 100,800 slots with jobs of 1 s wrote 2.2 million results a second for a minute. One export wrote all 133 million to Parquet, with 0.6 cores and 230 MB.
Its backlog was at most 8.2 million results, and its rows were part of the checksum.

## Left

- After the zone's loss, a few slots still waited 9 s, although clients now find a live node sooner. So that was not the only cause. Under 0.8% of the fleet was idle in any second, and the rest was not traced.
- At 5.6 million slots, the boot still idles up to 14% of the fleet. Passing clients on begins only with the first order to move them, and the three nodes still make every first handshake.
- The join to nine servers cost a quarter of the rate for a second, and some slots 6 s.
- Large parameters, stored poses, several groups and a run of hours were not rehearsed.

## The smaller rehearsal's practice

`bench/rehearsal/practice.sh` was run four times on b87f5c6c, on four shared cores: once alone, and then three at once. **Two runs failed,** the first among them, because 1 and 3 of the 200 urgent jobs had not run when the 40 s were over. They were still in the bag, and every other check passed.
The three had each been failed two or three times by the broken machine, which then sets an urgent job aside for a growing time. I infer the same of the first, whose log was not kept. The script is unchanged, and so needs a faster machine or luck.
