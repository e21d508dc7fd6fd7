# Fuller requests in an overload

## The problem

Once the servers were behind, [a job got dearer](small-servers.md#what-is-left), so an overload fed itself. A patched worker counted each request by its cause. Three nodes shared one core, without TLS, and the fleet had three others:

```sh
shardline bench fleet --server-cpus 4 --tls=false --slots 300000 --job-length 12.7s --longest-job 20s --duration 32s --stock 2000000
```

| Cause | A second, at the worst | Why |
|---|--:|---|
| Reads that were too old on arrival, or in stock | 9,400 and 2,700 | [Bug 3165](../bugs/3165-a-read-for-each-job.md) |
| Finishes for another shard than the loop's | 2,900 | Nearly every loop gave up on an ask after 2 s, and its claim went to any shard. |
| Finishes without an ask | 2,300 | They waited for twice a latency that was out of date. |
| Claims | 1,400 | A slow claim counted as a dry bag, and a dry loop claims again at each doubling of its idle slots. |
| Jobs that went back unstarted | 1,800 | Their term ended before their renewal came. |
| Asks | 3,700, against 2,100 at the period | Replies of 0.6 s cut the period from 1.5 to 0.7 s. |

Slots idled besides, since a loop asked for at most a second's jobs ahead, however long its replies took.

## The design

A loop of several slots has one request under way, and nothing that a slow reply causes needs another. [The worker loop](../../docs/internals/worker-loop.md#working-ahead) has the rules.
This is no admission: the servers refuse and hold back nothing new. The loops' own waits bound the requests, at one for each loop and round trip.

The table is of the planner's model, with 64 slots and jobs of 10 s. Each row leaves out one rule. A cell has the jobs for each request, the percent idle, and the jobs returned for each hundred run.

| Rules | Replies of 0.7 s | 2 s | 4 s | Requests in the 12 s after a jump from 0.3 to 4 s |
|---|---|---|---|--:|
| All | 8.5, 0.0, 0 | 12.7, 0.5, 0 | 24.1, 5.6, 0 | 3 |
| A job whose term ends goes back, though its renewal is on its way | 8.5, 0.0, 0 | 9.0, 0.8, 11 | 15.3, 6.6, 13 | 3 |
| Slow replies shorten the period | 4.5, 0.0, 0 | 12.5, 2.3, 0 | 23.7, 7.2, 0 | 3 |
| An ask covers at most a second | 8.5, 0.0, 0 | 12.5, 1.9, 0 | 20.0, 21.7, 0 | 3 |
| An ask is given up after four round trips | 8.5, 0.0, 0 | 12.7, 0.5, 0 | 24.1, 5.6, 0 | 5 |
| Finishes wait for two round trips | 8.5, 0.0, 0 | 12.7, 0.5, 0 | 24.1, 5.6, 0 | 5 |

A calm request has 8.6 jobs. The model has no reads. In the fleet above, the jobs of a late reply shared a request for new ones by ten to twenty.

### The two ends of a bag

| Cause | Now | Gain |
|---|---|---|
| A loop whose stock had been recalled did not count as dry, so it sent each finish alone. It also forgot after 10 s that its cluster had ever been quick, and then saw no queue. | Any loop whose claim waits in a busy cluster gathers for a whole period, and spaces its further claims. | With 16 slots, the model's first 10 s without jobs had 17 requests, and now have no more than the steady 8. |
| A booting loop took the mean rate of its first ends for the present one. | It reckons with three times that if replies queue. | With 192 slots, 11 requests for 20 in the model's first 8 s |
| After a move, each job that had been asked for 1.9 s earlier was checked by a request of its own, or swapped. | That begins at three quarters of a lease, less a term. | 70 requests for 64 jobs become a few. |
| Each shard's surveys rested by its own claims, so a node's share grew with its shards. They took a quarter of the replicas' loop at the end of a million slots. | They rest by the node's claims. | Not measured |
| With three million slots, a slow machine's job got its copy only once it was late, at second 150, though the bag was empty at 121. A shard lists 256 jobs, oldest first, and rounds were 6 s apart. That the late jobs of healthy workers filled the lists is by reading. | Sick workers' jobs come first, rounds hurry while those fill a list, and the first walk has no rest. | Not measured: the lists bind only at that size. |

## Measurements

A million slots ran on four server cores of a quiet machine, with TLS and the boot. The two builds alternated, and differed only by the changes above, less the last row. All runs passed their audits.

```sh
shardline bench fleet --slots 1000000 --job-length 12.7s --longest-job 20s --duration 32s --server-cpus 0-3
```

| | Before | After |
|---|---|---|
| Lost, % | 63.0; 16.9; 12.4 | **19.7; 3.7; 1.1** |
| Idle in the last 4 s, % | 79; 5.9; 17 | 13; 0.001; 0.001 |
| `rd`s a second | 11,184; 5,435; 948 | 379; 0; 0 |
| Unplanned elections | 3; 0; 11 | 0; 0; 0 |
| The cores waited for their host, s | 78; 17; 35 | 30; 9; 13 |

The host took less from the later build, which flatters it. The fleet on one core lost 19 and 23% in two runs of 40 s before, and 5.2% in one of 32 s with the design's first six rules and the shared reads.
Its load generator was nine tenths busy, and other programs shared the machine, so only its counts are to be trusted.

## What failed, and wrong guesses

- **Without the shared reads,** the first form of the other rules lost 14, 15 and 42% on one core. The reads of late replies alone kept that overload going.
- **A better account of the reads' age** was the obvious cure, and was not built. Most of the delay came after the reads, where they do age.
- **Jobs that had lapsed first went back after half a lease,** in a request of their own. With replies of 8 s that made half as many requests again. They now wait for the reply.
- **Parsing the pattern of each slot report** was suspected. It is 0.014% of the servers' time with a million slots, and stays.

## What stands in the way

- **The target of 5% is missed in one run of three.** In it, 15 to 19% of the slots were still connecting from second 4 to 12, and the cluster never caught up. It served 58,000 to 85,000 jobs a second, where a calm one serves 100,000 on 3.1 cores. Some first claims waited for 25 s, presumably since requests that end work go first. That run was not profiled.
- **A finish goes to its job's shard.** At the end of a wide bag a loop's last jobs come from many shards, and each needs a request: 2,400 a second for 12,000 finishes on one core. Only a request for several shards would join them.
- **Once replies take over half a lease, no stock survives,** and slots idle for a fifth of their time or more.
- **A read that the node gives up** is still made by each job. That is probably the 0.09 `rd`s a job which remain when 400,000 slots with jobs of 2 s share one core.
- **The last jobs of a campaign with sick machines** still take several longest jobs: over 55 s after the bag was empty on one core, with jobs of at most 20 s, before and after.
