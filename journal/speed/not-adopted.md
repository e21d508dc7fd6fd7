# Designs that were tried and not adopted

These were worked out against release 0.1 (b6b8831), before the work that followed it. The two Spin models are in [models/](../models),
and run as `models/run.sh ../journal/models/finish -DNC=2` from the project's root. CI does not run them. Four of the searches below, marked †, were run
again when this page was written, and stored the same numbers of states. The prototypes were throwaway patches, and no commit holds them.

## A finish in one round of commits

In a plain space a finish is two commits in series: one on the job's shard J, and the delivery to the results' shard R. With 64 workers the
release did 12,800 jobs a second, and 18,000 in a keyed space, which needs one commit. So the gain was about 40% at best. That would have been 1.2 times
PostgreSQL, and the goal was 2.

The design sends the results to both shards at once:

1. J **lends** a worker's next claim to R, by giving it a numbered ticket. Only the library's first finish of that claim carries the ticket.
2. J logs the whole finish, but holds R's message out of the outbox. The gateway sends R the same message, and R stores it if the ticket is unused.
3. The finish is acknowledged when both have answered.
4. Before a lent claim can end in any other way, J **recalls** its ticket. R logs a floor, and lists the tickets that were used. J logs that answer, and then finishes the claim or posts the held message.
5. The keep-best's read stays before the commit, and `wait` and backups must cover held messages.

It is safe, but it breaks a promise. While R is down a lent claim cannot expire, so a dead worker's job is not back within its lease. No such design
escapes that: if R shows results after one round while J is down, R's entry alone decides, and J cannot hand the job back without asking. It would also have
changed the protocol, the log, snapshots and both libraries, and a winning keep-best would have taken up to four commits.

| `finish.pml` | Result | States |
|---|---|--:|
| Two jobs, three claims | Safe | 15,416,607 |
| `NC=2` † | Safe | 889,394 |
| `R_DOWN` †: every claim can end without R | **Fails** | 594 |
| `NO_TICKETS R_DOWN`: the same with two commits | Holds | 973,990 |
| `BARE_HALF`: J logs the next claim without the results | A refused finish claims a job | 1,030,255 |
| `PARALLEL_READ`: the keep-best's read beside the commit | It wins after its acknowledgement | 3,799,423 |

The model's header lists thirteen more broken variants, and Spin found a violation in each. It leaves out Raft, time, named requests, batches and full disks.
Loops [work ahead](../workers/working-ahead.md) instead, so a worker does not wait for either commit.

## A voter that is marked away

One dead node and one reboot stop a shard of three, because the dead one may hold commits that the rebooted one has [forgotten](../cluster/vouching.md). The remedy was to log that it cannot.
A leader logs a long-silent voter as **away**. From then on nobody counts its votes or acknowledgements, although a majority keeps its size, and vouching need not hear from it. It
counts again once a **back** entry is applied.

A sketch was run on real processes. A is the absent node.

| Three replicas | Today | With the mark |
|---|---|---|
| A is long dead, and B reboots or returns with an old copy; or B and C lose power | Stops | **Serves** |
| A has just died, and B crashes and reboots | Stops | Stops |
| A is long gone, C dies, and A returns without a reboot | Serves | **Stops** |
| A was rebuilt on a spare, and B reboots | Serves | Serves |

The new stop needs no reboot, and so breaks the fourth promise. It is forced: either A and B may go on without C, or C alone may vouch for B, never both. A spare node removes
most of the same stops and adds none, so the manual advises four servers. Trusting the disk was no option. etcd 3.4.23 does, and with an old copy it lost 50 of 50 acknowledged writes.

| `away.pml` | Result | States |
|---|---|--:|
| Three voters, two terms † | Safe | 2,162,868 |
| `SPARE FIRST=0 AWAY=4 RUNNERS=7` | Safe | 20,157,062 |
| `N=5 BAD=2 T=1 FIRST=1 C=3 AWAY=16 WHOLE EMPTY` | Safe | 11,522,260 |
| `EARLY_BACK` †: the voter counts once "back" is appended, which would avoid the new stop | A committed entry is lost | 3,076 |
| `TIME_OUT`: a silent voter is passed over with no entry | The same | 67 |
| `LEARNER`: it is demoted instead | The same | 156,232 |

A seal written at shutdown was also considered. It can have only one holder, and misses crashes.

## Ways to a faster node

Three nodes ran on 12 cores of an EPYC of family 26, under a lean load driver, in alternating runs of 6 to 8 s. Other work shared the machine, so differences under 10% are noise.
The base had [reads in the claim and merged finishes](../requests/gateway.md), which were adopted. A **bound** drops work, and shows the most that a design could gain.

| Design | Thousand jobs/s; p99 in ms | Why not |
|---|---|---|
| The base, one job a request | 182; 36 | |
| Two gateway loops a node | 176; 36 | No gain. On a quiet machine both did 236. |
| Three gateway-only nodes | 168; 37 | One more hop |
| A loop for each shard, with six nodes standing in | 169; 39 | It lost 7%, and gained 4 to 13% in batches. |
| Results sent straight to their shard (bound) | 196; 30 | 8% at most. Storing them first keeps a lost claim's results, and hiding them breaks the fourth promise. |
| No compression | 181; 29 | Batches of 64 fell from 417 to 321. |
| No turns on lent goroutines | 178; 34 | No gain |
| Reno in place of BBR | 184; 28 | Within the noise |

Paced pollers, fewer commands in flight, and a logged keep-best in place of its read gained nothing, in one or two runs each. Two ideas were not tried. Gateways that claim ahead
would hide jobs, against the fourth and fifth promises. Followers that apply lazily would only put off 5 µs a job until a failover.

The first guess had been that the node needed more loops. Profiles showed that the busiest loop was never full, and that 59% of a job's time went to client sockets and the gateway.
So fewer messages and commands were built first.
