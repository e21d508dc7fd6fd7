# The rehearsal at full size

One run of [bench/rehearsal](../bench/rehearsal) on commit 9c36db4, on virtual machines joined by tunnels: five 4-core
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

## Targets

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

## Latency, in ms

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

## The servers

| | |
|---|---|
| CPU from outside, tunnels included, at seconds 47 and 131 | 81 to 91% of four cores on the three replicas of the bag, and 62 to 73% on the other two. Two later readings showed only the busiest, at 89%. |
| CPU of the `shardline` process, from inside | Means of 0.60 to 0.78 cores (0.33 on the new server), and at most 1.18 over ten seconds |
| Memory from outside, page cache included | At most 20% of 16 GiB in four readings. Only the fullest machines were listed, so this is a bound. |
| Resident memory, from inside | At most 982 MiB, on the leader that sent the bag; 503 MiB or less on the others |
| Data folder | At most 1,750 MiB |

## The misses

**The stall** came with both faults in which a server fell silent. 1,187 and 1,415 workers, about the fifth that one server
carries, each waited once for about 1.3 s. That matches the Python client's timers in `_stream.py`: 0.25 s to the first ping, 0.75 s of
patience and 0.25 s of last chance come to 1.25 s before it tries another node. So this client cannot meet 1 s when its node goes silent.
After the power cut, the machine answered with resets, and the longest wait was 0.71 s. Shorter timers were not tried.

**Time lost** is mostly the ordinary cost of a job: a claim, a read and a finish come to about 20 ms at the median, against a mean
job of 1.3 s. The stalls over 1 s account for about 0.1 of the 1.99 points. A practice run with 300 workers and no server fault lost 1.31%. At these
latencies the target needs jobs of 2.6 s or more, and 6,000 workers could then not reach the peak. Fernleaf's weekly mean is about 40 s a job.

**The finish p99** was measured with the bag's servers near 90% busy, of which the product took about a fifth. That the tunnels
cause the tail is likely but was not shown. The practice run had 16.1 ms.

None of the three was fixed, and the rehearsal was not repeated.

## The fault check beside it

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
that tested the final code.

## What practice found

All in the rehearsal itself. A local run failed because it was checked less than a lease after the kill, with the dead workers' jobs still
claimed; its README now says to leave that time. A repeated result and a job taken from the bag, both planted, were each reported. On a
machine starved of CPU, two checks of 90 million jobs were stopped after about five minutes, so the scan now shows its progress.

## Changes for a second run

The Python client now leaves a silent node after 0.62 s ([its journal](python-client.md)).

Half the workers had claimed in a request of their own, which the documented loop does not. Now one in 19 does, to time claims.
Encoding the results, which had been counted as work, now counts as lost, and the report splits the loss by request. The read stays: its
key comes with the job, and it is one of the 49 operations. At the first run's latencies a finish and a read still come to about 17 ms, or 1.3%, of
which the client's CPU is about 0.5 ms. So the target needs a faster finish or read from the servers. A loop could start the next job
before its finish is confirmed, but `with job:` would then no longer mean that the results are stored, so that was not built.

`check` reads the bag through `shardline export` and a process pool: 5 million jobs in 2.3 s on two CPUs. A job with a wrong molecule, planted,
was reported. `practice.sh` passed with 50 workers and a frozen node, with a longest wait of 0.68 s.
