# The rehearsal at full size

[bench/rehearsal](../../bench/rehearsal) was run three times, before [the rehearsal with a million slots](million-rehearsal.md). The third run has the current figures, and is the only one on 700 machines.
[The first](#the-first-run) and [the second](#the-second-run) had 240 machines, fewer kinds of fault, and workers that did not work ahead.

## The third run

One run on 6ea723c, on virtual machines joined by tunnels: five 4-core servers with 16 GiB, 700 one-core machines with 8 or 9 Python workers each,
and a 4-core machine that loaded, collected and checked. All 6,000 workers ran `space.work`. TLS and tokens were on, every server setting was the default, and the
bag was not keyed, so all jobs lay on one shard. The commands were those of the rehearsal's README, and loading the 90 million jobs took 115 s.

The tunnels use the machines' own cores, a round trip takes at least 2 ms, and processors can differ twofold between machines. A tunnel that has been idle for
half a minute delays its next packet, so each worker machine opened and closed a bare TCP connection to each server every 10 s.
The dashboard was its three requests every 2 s, with no browser.

| Target | Measured | |
|---|---|---|
| 200,000 tuple operations a second for ten minutes | 228,594, which is 4,665 jobs/s at 49 each. The slowest ten seconds had 207,000. | met |
| Nothing lost or counted twice | Of 100,020,000 jobs, 2,804,802 were done, each with its 22 right results once, 42 were parked, and 97,215,156 were in the bag, once and unchanged. | met |
| Nothing wrongly parked | All 42 were bad jobs. 231 healthy jobs lost a try, each to a broken or killed worker. | met |
| Under 0.2% of live workers' time lost, faults included | **0.51%:** 0.11 to start, 0.20 between jobs, and 0.20 in the jobs' own calls for the counter and the notes | missed |
| No working process waits over 0.6 s | **1.51 s** between jobs, **2.04 s** for the counter, and 1.38 s from the start to the first job | missed |

No live worker lost a claim, crashed or hung. The counter ended at 14,009 after as many turns, all 59,688 notes were found once, no probe answered wrongly, and the best
score was right. 516 jobs ran again, all after their worker was killed. `check` took 137 s.

### What each event cost

Time lost is a share of the workers' time in that span. The last column counts waits of both kinds.

| Seconds | What happened | Lost between jobs, % | Lost in own calls, % | Longest wait of each kind, s | Waits over 0.6 s |
|---|---|--:|--:|---|--:|
| 0 to 10 | All workers started at once. Reaching the first job cost a further 6.5%. | 1.60 | 0.55 | 0.71, 2.04 | 76 |
| 10 to 56 | No fault | 0.15 | 0.20 | 0.38, 0.45 | 0 |
| 56 to 110 | At 57 the leader of the four busiest shards went silent and lost power and its `--memory-dir`. It started again at 77, and `status` was clean by 81. | 0.13 | 0.23 | 0.58, 1.15 | 56 |
| 120 to 140 | Ten million more jobs were loaded into the bag, in 16.7 s. | 0.21 | 0.24 | 0.23, 0.25 | 0 |
| 140 to 166 | No fault | 0.070 | 0.13 | 0.06, 0.11 | 0 |
| 166 to 240 | From 168 to 228, all that the bag's new leader sent was delayed by 100 ms. It found itself slow within a second, and took work again at 239. | 0.27 | 0.19 | 1.51, 1.21 | 304 |
| 250 to 293 | No fault but the broken machines | 0.074 | 0.13 | 0.06, 0.09 | 0 |
| 293 to 354 | At 297 the bag's third leader was destroyed. | 0.21 | 0.22 | 0.79, 0.80 | 52 |
| 354 to 410 | Its replicas were rebuilt on the survivors. An empty server started at its address at 378, and `status` was clean by 407. | 0.44 | 0.36 | 0.99, 1.49 | 211 |
| 420 to 430 | 20,000 urgent jobs were loaded. | 0.77 | 0.11 | 0.10, 0.16 | 0 |
| 430 to 500 | No fault but the broken machines | 0.082 | 0.14 | 0.12, 0.14 | 0 |
| 500 to 515 | 600 workers got SIGKILL. | 0.078 | 0.14 | 0.08, 0.13 | 0 |
| 515 to 600 | No fault but the broken machines | 0.082 | 0.14 | 0.10, 0.13 | 0 |

Ten more waits for the counter passed 0.6 s at seconds 242 and 243, just after the slow server came back.

- **The urgent batch** began 0.15 s after its `load` did, and all of it had begun 5.5 s later. It was 78% of the starts in that time, since each worker first ran the job that it held.
- **The ten broken machines** failed every job from second 200 on. Their 90 workers failed 242,309 jobs, nearly all at no cost. 80 gave up, after 283 to 379 s and about 2,700 jobs each,
  and the other ten were killed first. That is safe but slow: a worker's allowance grows by ten for each job that it has finished. 17 of the 59 bad jobs that ran were not yet parked and
  had tries left, probably because a broken worker sent them to the back of the bag.
- **The dashboard** was refreshed 301 times and never failed, in a median of 0.11 s and at most 1.13 s. Its server was never the one with the fault.

### The servers

| | |
|---|---|
| CPU from outside, tunnels included | 92, 82, 78, 75 and 73% of four cores at second 48, and 92, 83, 82, 78 and 75% at 575. The bag's leader was the busiest, and had 96% at 283 and 88% at 378. The median worker machine had 14% of its core. |
| CPU from inside | The `shardline` process had means of 0.56 to 1.00 cores, and at most 1.46 over five seconds. The whole machines had 1.9 to 2.4. |
| Memory from outside, page cache included | At most 19% of 16 GiB in those four readings |
| Resident memory, from inside | At most 883 MiB |
| Data folder | At most 2,379 MiB |

### The misses

**Time lost.** Working ahead does its part: the median wait between jobs is 0.33 ms, encoding included, and once the run has settled those waits cost 0.07 to 0.08%.
Two thirds of that comes from the 3.7% of jobs that wait over 2 ms, with a median of 19 ms. The rest of the 0.51% has three sources.

- The jobs' own calls cannot be made ahead, and cost 0.14% with no fault. Their medians were 13 ms for an `out`, 16 and 11 to take and put back the counter, and 26 and 32 for an open take
  and an open probe. The servers were 73 to 96% busy, of which the product took about a quarter, so the tunnels are a likely part of that. This was not shown.
- The start costs each worker a median of 0.58 s, mostly to connect while 6,000 others do. That is 0.11% of ten minutes, and would be nothing in a week.
- The events, and the first minute, add about 0.12 points between jobs and 0.06 in own calls.

So the target is missed even if only the waits between jobs are counted, though by little: 0.203%.

**The longest wait.** 295 of 2.8 million waits between jobs passed 0.6 s, and none of them in the power cut. 414 of the jobs' own calls did, 298 of them for the counter, and so did 2,326 first connections.

| Cause | Evidence |
|---|---|
| The slow leader | 222 waits between jobs began in the two seconds in which it was found slow and handed over its shards and clients. |
| A silent server | 23 waits between jobs began as the third leader was destroyed. The Python client leaves a silent node after 0.2 s if replies have been prompt, and otherwise after up to 0.62 s. A new connection that tries that node first waits 0.5 s, which fits the own calls that were late throughout both outages. |
| The counter is a queue | It has 24 turns a second and each holds it for at least 11 ms, so any stall leaves a line of takers behind it. |
| The rebuild | The counter's takers waited from 363 to 370, while the bag was being copied. 42 waits between jobs began at 383, five seconds after the empty server joined. Neither cause was traced. |

### What practice found

`practice.sh` passed with 60 and with 400 workers. So did a run of 150 s with 400 workers on ten machines and all the faults, on 411483e, whose clients always gave a silent node 0.62 s. It had the same two misses, with waits of up to 1.09 s
after the start. Its 40 workers on each core needed over 2 s to reach their first jobs.

Two runs of the earlier rehearsal had just shown that `space.work` sometimes never returned with thousands of workers. The launcher now kills a worker that hangs, and `check` reports it as crashed.
The likely cause, a child forked while another thread held a lock, was fixed (2a9d7c1) before the full run, in which none of the 5,320 workers that ran to the end hung.

## The first run

It was on commit 9c36db4, on virtual machines joined by tunnels: five 4-core
servers with 16 GiB, 240 one-core machines with 25 Python workers each, and an 8-core machine that loaded, collected and
checked. TLS and tokens were on, every server setting was the default, and the bag was not keyed, so all jobs lay on one shard.
The tunnels use the machines' own cores, and processors can differ twofold between machines.

```sh
shardline credentials create creds --addr a:7400,b:7400,c:7400,d:7400,e:7400
shardline serve --data d --listen 0.0.0.0:7400 --advertise a:7400 --join b:7400,... --credentials creds/node.json [--found]
python bench/rehearsal jobs --jobs 90000000 > jobs.csv     # 3.4 GB
shardline load jobs.csv --as job                           # 50 s
python bench/rehearsal work --machine N --dir records --kill-at 500
python bench/rehearsal collect --machines 240 --results results.bin
python bench/rehearsal start --duration 600
python bench/rehearsal check --jobs 90000000 --machines 240 --results results.bin     # 185 s
python bench/rehearsal report --fault 61:92 --fault 151:200 --fault 246:345 --fault 500:515
```

### Targets

| Target | Measured | |
|---|---|---|
| 200,000 tuple operations a second for ten minutes | 218,676, which is 4,463 jobs/s at 49 each | met |
| Nothing lost or counted twice | 2,683,081 jobs done, each with its 22 right results once; the other 87,316,919 in the bag, once and unchanged | met |
| Claim p99 of 25 ms outside the faults | 16.1 ms | met |
| Finish p99 of 25 ms outside the faults | **25.8 ms** | missed |
| No stall over 1 s | **1.36 s** | missed |
| Under 1% of worker time lost | **1.99%** | missed |

The rate was about 4,550 jobs/s before the kill and 4,080 after it. The slowest ten seconds had 4,030, or 197,500 operations a second.
All 6,000 workers connected within 0.91 s. No live worker lost a claim or saw an error. The counter ended at 13,486 after as many
turns, all 57,100 notes were found once, no probe answered wrongly, and the best score was right. The jobs of killed workers went to
the back of the bag, so none ran again within the ten minutes.

### Latency, in ms

| Seconds | What happened | Claim p50 / p99 / longest | Finish p50 / p99 / longest |
|---|---|---|---|
| all | | 6.4 / 18.2 / 1,323 | 12.2 / 34.0 / 1,361 |
| the rest | No fault; includes the start | 6.2 / 16.1 / 131 | 11.8 / 25.8 / 235 |
| 61 to 92 | The job shard's leader, the busiest, lost power and its `--memory-dir`, and started again 15 s later | 5.9 / 44.6 / 490 | 11.4 / 220 / 707 |
| 151 to 200 | The leader of the second busiest shard was cut off from all machines for 30 s | 6.4 / 16.4 / 1,274 | 12.6 / 42.0 / 1,361 |
| 246 to 345 | A server with a replica of the bag was destroyed, and an empty one started at its address 67 s later | 7.4 / 23.8 / 1,323 | 14.8 / 67.2 / 1,356 |
| 500 to 515 | 600 workers got SIGKILL | 6.9 / 15.1 / 30 | 12.8 / 22.8 / 70 |

Claims are those of the 3,000 workers that claim in a request of their own. Outside the faults, the p99 was 13.3 for a read,
16.8 and 14.7 to take and put back the counter, 34.8 for an open take and 33.0 for an open probe.

A first report began the spans at seconds 62, 152 and 247, but each fault began a quarter of a second earlier. It therefore counted the
power cut's stall as calm, and gave a finish p99 of 26.1. The spans were corrected on the same records.

A minute after the server was destroyed, its replicas were rebuilt on the survivors. The bag's 1.5 GB took under 15 s.

### The servers

| | |
|---|---|
| CPU from outside, tunnels included, at seconds 47 and 131 | 81 to 91% of four cores on the three replicas of the bag, and 62 to 73% on the other two. Two later readings showed only the busiest, at 89%. |
| CPU of the `shardline` process, from inside | Means of 0.60 to 0.78 cores (0.33 on the new server), and at most 1.18 over ten seconds |
| Memory from outside, page cache included | At most 20% of 16 GiB in four readings. Only the fullest machines were listed, so this is a bound. |
| Resident memory, from inside | At most 982 MiB, on the leader that sent the bag; 503 MiB or less on the others |
| Data folder | At most 1,750 MiB |

### The misses

**The stall** came with both faults in which a server fell silent. 1,187 and 1,415 workers, about the fifth that one server
carries, each waited once for about 1.3 s. That matches the Python client's timers in `_stream.py`: 0.25 s to the first ping, 0.75 s of
patience and 0.25 s of last chance come to 1.25 s before it tries another node. So this client cannot meet 1 s when its node goes silent.
After the power cut, the machine answered with resets, and the longest wait was 0.71 s. Shorter timers were not tried.

**Time lost** is mostly the ordinary cost of a job: a claim, a read and a finish come to about 20 ms at the median, against a mean
job of 1.3 s. The stalls over 1 s account for about 0.1 of the 1.99 points. A practice run with 300 workers and no server fault lost 1.31%. At these
latencies the target needs jobs of 2.6 s or more, and 6,000 workers could then not reach the peak. Over a week of 90 million jobs, the mean is about 40 s a job.

**The finish p99** was measured with the bag's servers near 90% busy, of which the product took about a fifth. That the tunnels
cause the tail is likely but was not shown. The practice run had 16.1 ms.

None of the three was fixed before [the second run](#the-second-run).

### The fault check beside it

Five more 4-core servers and a 4-core checker, with TLS:

```sh
faultcheck --addr a:7400,b:7400,c:7400,d:7400,e:7400 --credentials admin.json \
    --jobs 4000 --ops 4000 --clients 32 --deep 100000 --duration 9m30s --max-stall 60s --dir run
```

On 9c36db4 it **passed**, with 6,514,744 requests, 2,146,935 jobs and 14,166 histories. The twelve faults were SIGKILL of one server
(twice) and of all, power loss on one (twice) and on all (twice), a 15 s freeze, and four partitions: two against three, one alone,
one-way, and one server cut from three of its peers. The longest stall was 17.6 s, during the 18 s split of two against three. The only other
stalls over 5 s, of 6 to 7 s, were the three times that all servers were down for 5 s. The faults ran late, so the last ended 4 s before the load did, not 20.

A fix to vouching (b621a95) landed meanwhile, so the same servers were restarted on e5265cd and checked again with `--duration 5m`.
That **passed** too, with 3,311,396 requests and 1,086,792 jobs, under four power losses (two on all servers), one SIGKILL and three
partitions. Its longest stall was 18.8 s, again during an 18 s split of two against three. That fix was then
reverted (4a3b82e) because it could lose committed data, which this run did not expose: it changed no members. So the first run is the one
that tested the code as it then stayed.

### What practice found

All in the rehearsal itself. A local run failed because it was checked less than a lease after the kill, with the dead workers' jobs still
claimed; its README now says to leave that time. A repeated result and a job taken from the bag, both planted, were each reported. On a
machine starved of CPU, two checks of 90 million jobs were stopped after about five minutes, so the scan now shows its progress.

## Changes for a second run

The Python client now leaves a silent node after 0.62 s ([its journal](../python/python-client.md)).

Half the workers had claimed in a request of their own, which the documented loop does not. Now one in 19 does, to time claims.
Encoding the results, which had been counted as work, now counts as lost, and the report splits the loss by request. The read stays: its
key comes with the job, and it is one of the 49 operations. At the first run's latencies a finish and a read still come to about 17 ms, or 1.3%, of
which the client's CPU is about 0.5 ms. So the target needs a faster finish or read from the servers. A loop could start the next job
before its finish is confirmed, but `with job:` would then no longer mean that the results are stored, so that was not built.

`check` reads the bag through `shardline export` and a process pool: 5 million jobs in 2.3 s on two CPUs. A job with a wrong molecule, planted,
was reported. `practice.sh` passed with 50 workers and a frozen node, with a longest wait of 0.68 s.

## The second run

One run on 7ba5115, with the same commands and sizes, on fresh virtual machines joined by tunnels. The load took 70 s. A practice on twelve
worker machines (400600d, 60 s, a power cut and a partition) passed first, with a longest wait of 0.69 s and 1.46% lost.

| Target | First run | Second run | |
|---|---|---|---|
| 200,000 tuple operations a second for ten minutes | 218,676 | 220,307, which is 4,496 jobs/s | met |
| Nothing lost or counted twice | | 2,703,044 jobs done, each with its 22 right results once; the other 87,296,956 in the bag, once and unchanged | met |
| Claim p99 of 25 ms outside the faults | 16.1 ms | 10.4 ms | met |
| Finish p99 of 25 ms outside the faults | 25.8 ms | 15.8 ms | met |
| No stall over 1 s | 1.36 s | 0.72 s in a fault; 0.78 s to connect at the start | met |
| Under 1% of worker time lost | 1.99% | **1.27%** | missed |

The rate was about 4,570 jobs/s before the kill and 4,110 after it. The slowest ten seconds had 4,062, or 199,000 operations a second.
No live worker lost a claim or saw an error. The counter ended at 13,587 after as many turns, no note was found twice, no probe answered wrongly, and
the best score was right. One of 57,524 notes and two finishes went unrecorded, by workers that were killed between the request and its record.

| Seconds | What happened | Claim p50 / p99 / longest | Finish p50 / p99 / longest |
|---|---|---|---|
| all | | 5.0 / 15.2 / 648 | 9.2 / 21.9 / 725 |
| the rest | No fault; includes the start | 4.8 / 10.4 / 97 | 9.0 / 15.8 / 118 |
| 57 to 102 | The leader of the four busiest shards lost power and its `--memory-dir`, and started again 15 s later | 4.7 / 13.5 / 423 | 9.0 / 45.8 / 695 |
| 144 to 198 | The busiest shard's new leader was cut off from all machines for 30 s | 5.4 / 13.5 / 41 | 10.9 / 106 / 725 |
| 240 to 325 | The leader of the second busiest was destroyed, and an empty machine started at its address 63 s later | 5.6 / 22.3 / 648 | 9.2 / 40.9 / 714 |
| 500 to 515 | 600 workers got SIGKILL | 4.3 / 8.8 / 19 | 8.6 / 15.2 / 48 |

The spans were chosen before the report was made, each to the end of its repair. Claims are those of the one worker in 19 that makes them.
Outside the faults, the p99 was 8.6 for a read, 9.8 and 9.0 to take and put back the counter, **27.9** for an open take and 20.0 for an open probe.

| The servers | |
|---|---|
| CPU from outside, tunnels included | The busiest was at 87, 94, 93 and 95% of four cores, at seconds 50, 140, 400 and 625. At second 400 the others were at 85, 83, 80 and, on the new one, 21%. |
| CPU from inside | The `shardline` process had means of 0.50 to 0.81 cores (0.10 on the new server), and at most 1.45 over five seconds. The whole machines had 1.6 to 2.3. |
| Memory from outside, page cache included | At most 18% of 16 GiB in those four readings |
| Resident memory, from inside | At most 972 MiB |
| Data folder | At most 2,685 MiB, on the server that had lost power |

**Time lost still misses.** Of the 1.27 points, finishes are 0.82, reads 0.31, connecting 0.06 and the rest 0.08. A median finish and read come to 13 ms,
which is itself 1% of the 1.3 s job. The same latencies would meet the target with jobs of 1.7 s or more. Part of the gain on the first run comes from the changed
workers described above, so the two figures do not compare servers alone.

Also seen:

- The restarted server was `unvouched` for 24 to 29 s. Until then, the shards that it had not caught up on had no replica to spare.
- The empty machine came just after `--rebuild-after`, so the busy shards had been given to the survivors, and it stayed nearly idle to the end.
- `check` took 166 s, not the minute that the README promised. On the idle cluster, `shardline export` of the bag from another machine ran at 450,000 to 540,000
  jobs a second, about 20 MB/s, with the exporter nearly idle. That **misses** the 2 million a second that one machine reaches. The cause was not found.

The fault check that ran beside it is in [real-machines.md](real-machines.md#on-the-tuned-code).
