# Making the campaign faster

Method: 6,000 workers, three nodes on 12 CPUs and the load on 12 others, 5 s runs, old and new in turn, three times. The test machines
differed by up to a third from one sitting to the next, so only figures in one row compare. Profiles came from a second, busy machine,
so only their proportions count.

## The bottleneck

The baseline used 6.4 of its 12 cores, about 2.2 per node, and the loop of the node that led the job shard was always busy: about
19 µs a job. I had estimated 6. The profile was flat. No function had a tenth of the time, and the top entries were `memmove` and map
probes. The cluster allocated about 27 KB for each job of 700 bytes. With 6,000 requests in flight, nearly everything that the loop touches
was last touched by another core or long ago, so it waits for memory, and my estimate had assumed warm caches.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Huge pages for the heap (`f2ec4d5`; on an 8-core machine, two runs) | 26,846; 28,115 | 33,997; 29,575 | yes |
| That, and the gateway on a second core, joined with the shards after every turn; a finish's remote effects stay encoded; the leader applies the commands that it has decoded (`1cd69d9`) | 53,153; 56,133; 53,936 | 71,674; 77,064; 73,893 | the join was removed |
| The two halves run freely; equal reads of one turn share a call (`c8b3870`) | 59,721; 65,120; 73,481 | 70,941; 78,658; 78,192 | yes |
| Request records and claims are fetched 32 at a time, so their cache misses overlap; the last bag is remembered | 54,152; 63,959; 61,386 | 65,122; 65,481; 64,983 | yes |

Three more cuts went in without a comparison of their own: a keep-best that loses to the same tuple is not looked up again, the groups of
recently used patterns last a second and not a tick, and a bag's claims are counted in constant time. After them these settings were
tried, as switches in one build that was not kept:

| Setting | 6,000 workers | 64 workers |
|---|---|---|
| None | 76,580; 87,778; 95,535 | 11,650; 11,902; 11,895 |
| The loop locked to its thread | 93,281; 86,190; 98,424 | |
| A checkpoint every 200 MiB of log, not 64 | 90,395; 92,013; 99,444 | |
| `GOGC=400` | 61,344; 90,140; 90,507 | |
| Eight small entries in flight, not two | 91,167; 99,969; 91,886 | 12,744; 13,021; 13,071 |
| One small entry in flight | | 11,364; 11,735; 11,400 |

Only the eight entries at 64 workers lie outside the spread of the plain runs, so that was the one change made then.

Sending large peer messages without a copy, with the rarer checkpoints, came last: 65,919; 58,856; 84,706 before and 73,436; 86,028; 82,787
after. The host was busy during the first two rounds, so this shows no gain. It was kept because it does strictly less work.

Huge pages were tried again on the final code, because their first touch was seen to lengthen turns. Without them the campaign ran at 90,486,
95,966 and 92,487, and with them at 99,737, 90,491 and 96,069. At 4,000 jobs/s the p99 of a finish was 5.9 to 8.1 ms without and 5.6 to 6.2 ms with.
They stay, on thin evidence.

## Open takes from a nearly empty bag

They ran at 0.38 of the directed rate: an `out` commits, a barrier confirms the leader, the offer goes to the client, and the take commits, where a
directed take rides in the `out`'s own entry. Skipping the barrier just after a commit gave 0.45 to 0.48. The rest is the second commit, which the
protocol needs.

## Through a gateway, or straight to the leader

One worker doing `single` was pointed at each node in turn. On the leader it made 975, 1,088 and 962 operations a second, and on the other two
660 to 858. PostgreSQL made 614, 840 and 807 in the same rounds. So a client that moved to its leader would gain a quarter. It was not built: a
campaign's worker uses three or four shards with different leaders, and 6,000 workers on one node would lose more in socket work than they saved.

## Wrong guesses

- I expected the disk to matter. With the data in memory-backed files the rate was the same (64,474 to 69,577 against 64,983 to 65,481).
- I expected freeing the two halves from their join to fill the idle cores. It gave 7 to 20%, because the back alone was then 90% busy.
- I expected fewer, larger entries to help a small campaign. They only add waiting.

## Always two goroutines?

A lone request would pay for two more wake-ups. So the halves split only while together they keep three quarters of a core busy, and
the simulation always runs them on one goroutine.

## What limits it now

The back of the node that leads the job shard. It leads the jobs and also applies the results, the best score and the collector's takes
as a follower. Next would be to apply other shards' entries on another core, which needs a store that two goroutines can use. That was not
built. Total CPU is close behind: the servers spend about 90 µs a job, two fifths of it in socket calls for the two requests.

With few workers the limit is latency. A job is three rounds among the replicas in series: the parameter's read barrier, the finish, and
the delivery of its results. PostgreSQL and Valkey need one. Answering a finish before its results are stored would save a round and
break the promise that a later read finds them.

A hot tuple that is taken and put back costs one commit and one client round trip a cycle, about 1 ms here, and the hand-off already rides in the
`out`'s entry. PostgreSQL's row lock costs one commit too, so the two are level. No other design was tried.

A keyed campaign on three nodes has the same flat profile, with Raft's work for each entry added, since a turn's jobs spread over 21 groups. Every node
still applies every job, where eight separate Valkeys split the work. No other design was tried.
