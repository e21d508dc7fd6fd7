# The two tuples that every job reads

In a keyed space a finish made three exchanges in series: the keep-best's check, the commit, and the check of the next job's parameter.
On a gateway with no replica of those shards each check took two round trips, because the leader then asked a follower. So a finish took five round
trips inside a large cluster and three inside a small one. On 24 real servers nobody was short of processor time, and yet it took 14 to 17 ms at 3.5 ms a round trip.

It now takes two on any cluster of three replicas: the keep-best's check, and the commit beside the parameter's check.

## The keep-best's check cannot leave the path

`models/keep_best.pml` has the check beside the commit in five ways.

| Design | What Spin finds |
|---|---|
| The update is not logged, and the gateway sends it if the check says that it wins | The best was lowered before the finish, the finish commits, and the gateway dies. The update is lost. |
| It is logged and delivered, and nobody waits for it if the check says that it loses | It wins after the acknowledgement and a reset. |
| The same, but it applies only at the version that the gateway knew | As the first. |
| The same, and the gateway cancels it without waiting for a commit | As the second. |
| The same, and the best's shard logs the check | It holds. |

No cleverer variant will do. Take two runs. In one the finish is checked and acknowledged, and then the score is reset. In the other the score is reset, the
finish commits, and the gateway dies before its check. If the check leaves nothing on a disk, the disks are the same after both, but the update must lose in the first and win in the
second. So a write must follow the check or be the check. The fifth design makes the check a commit on the best's shard: a call, and a round to that shard's followers. That is as long as a check
and a near commit in series, so it was not built. Leases and lent floors would make a take of the best tuple wait for other nodes.
[A later design](one-round-finish.md) shortens the fifth on nodes that hold a replica of the best's shard.

In a plain space the finish can go whole, since its results need a second commit anyway. It does so below 10,000 finishes a second on a gateway. At 175,000 jobs/s on
one machine, going whole changed neither rate nor latency and cost 2.3% more processor time, so the rule stays.

## The parameter's check runs beside the commit

A claim's reads must take effect after the claim. But the claim can count as made when its leader proposes it, if nobody sees the job after that.
So the leader sends its notice then, and holds back reads of that bag until the entry is applied (`leader/notices.go`, `models/early_notice.pml`).

- Holding back all reads would have been simpler. But the best's and the parameters' shards also hold jobs, so every check would have waited for a commit.
- An update ahead in the log can replace the picked job, and the claim then gets one that is younger than the notice. The answer says so, and the gateway reads anew.
- The notice does not cover the job's own shard. With 64 shards, one job in 64 therefore still reads after its commit.

## A check takes one round trip from anywhere

| Design | Hops | Verdict |
|---|--:|---|
| The leader asks a follower | 4 | What there was, and the fallback. |
| A follower collects the gateways' checks and asks the leader | 4 | It spares the leader, which was not full: 0.9 of a core against a median of 0.7 on real servers. |
| The call goes through a follower, and the answer comes directly | 3 | A dead follower would stall the whole stream until it found another way. |
| Any two replicas answer with their versions | 2 | A follower cannot tell whether its unapplied entries touch the bag, and it always has some. |
| **The gateway asks the leader and a follower at once** | 2 | Chosen (`link/attester.go`, `models/attester.pml`). |

It costs two more messages for each check, which the two followers share, and spares the leader its rounds of heartbeats. The first follower to answer used to be enough. Now
a check waits for one particular follower, for up to 60 ms if that one dies. Groups of five, and the fetch of a parameter that the gateway has no copy of, still take two round trips.

**My first version was wrong.** A leader hears only the latest start of a member, so the word of a superseded copy of a folder never reached it. A gateway may know nothing of that
start. The expected word now names the start, and the leader compares it. I found this by asking what the old path checked besides the term. No test had failed.

## Measured

A quiet machine of family 25, with 27 cores for the nodes. Each node has 500 workers with jobs of 430 ms, and two collectors:
`bench campaign --keyed --form reads --duration 10s`. The builds also hold the other changes of that hour. Times are the wait in ms, for each of three runs.

| Build | 3 nodes: median; p99 | 24 nodes: median; p99 | Ratio of the middle p99s | Cores: 3; 24 |
|---|---|---|--:|---|
| Before (12f5302) | 4.1, 3.7, 3.6; 8.1, 6.6, 6.4 | 11.8, 9.1, 8.7; 30.8, 16.4, 15.5 | 2.5 | 2.1; 16.8 |
| The check beside the commit (ba87e55) | 3.5, 3.2, 3.2; 7.8, 6.4, 6.5 | 7.7, 7.0, 7.4; 14.7, 13.5, 13.8 | 2.1 | 2.3; 16.7 |
| The attester too (d2c084d), in a later series | 3.5, 3.6, 3.3; 6.9, 7.0, 6.9 | 6.2, 6.0, 5.9; 14.1, 13.5, 14.2 | 2.04 | 2.3; 18.4 |

**The target of 2 is missed, narrowly.** The medians are within 1.8. On one machine the attester lowered the median by a fifth and left the p99 alone. It cost a tenth more
processor time, and the slowest request took 50 to 90 ms, presumably when an attester was slow. In one pair of runs on 12 nodes it rose from 23 to 61. It stays because of real networks, where it saves a round trip of 2 to 3 ms.
Three nodes answer no slower, but at this light load they use a tenth more processor time than before. That was not traced to one change. At 80,000 jobs/s on a busy machine,
two pairs of runs with and without the early notice did not differ beyond the noise.

What still crosses the cluster, counted on 12 nodes before the attester, for each job:

| Version checks | Fetches of parameters | Collectors' reservations and takes | Counts of stock and by the loader | Finishes | Reports on claims |
|--:|--:|--:|--:|--:|--:|
| 1.2 | 0.02 to 0.3 | 0.13 | 0.05 | 0.02 | 0.01 |

A node needs the same 0.7 of a core on 3, 12 and 24 nodes. In the profile of 12, a third is raw system calls, mostly on sockets, 11% writing the log, 10% applying and 9% waking threads, with no peak.
So the rest of the ratio is presumably that 24 nodes share one disk and two thirds fill their cores, and that a short run's gateways are still fetching their 1,000 parameters.
