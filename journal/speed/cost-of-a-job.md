# What a job costs the servers

Five targets concern the servers' processor time. **One is just reached, and four are missed.** This file has where the time goes, and nine small changes.

The figures are from [the usual machine](earlier-figures.md#method), built without the compiler's profile, and with a profiler running for 2 s of most runs. So they are a little below a release's. Every run was verified.

| Work | Before | After | Target | Floor |
|---|--:|--:|--:|--:|
| A million slots, µs a job | 70 *; 152 in a run that collapsed | 73 | 40 | 5 |
| 250,000 slots, µs a job | 25; 26; 55 on untouched memory | 25 | 25 | 3 |
| `Work`, thousand jobs/s † | 852; 867; 901; 920 | 934; 962; 965; 1,172 | 1,500 | 2.5 µs, where it takes about 9 |
| Plain `out` and `in`, thousand a second | 189 to 213 | 186 to 218 | 400 | 11 to 15 µs, where they take 35 |
| The main number with jobs of 22 ms, thousand jobs/s | 168 and 173, at p99s of 31 and 38 ms | Not run again | 275 | 18 µs, where it takes 50 |

\* An older run, with the compiler's profile. † Both columns have the first five changes below.

A fleet's floor is 2.5 µs for [the job](../storage/columns.md#the-roofline), and its share of a bare request of 13 µs. The first two rows use [the second load generator](many-slots-in-one-process.md), and have one run each after the first five changes.
They were 2.1% and 5.7% idle, which also misses. **So the changes show in profiles and counts, but only `Work` shows them from end to end.**

## What each change gains

Shares are of the three nodes' time, by `perf`, on four cores of a busy machine with a fleet of 60,000 or 300,000 slots.

| Change | Its own gain | Its cost |
|---|---|---|
| A stopped loop gathers finishes as a running one does, and a request that asks for no job may linger at its node. | A fleet that runs down makes 3,100 requests a second, where it made 11,000. With the next changes too, its whole run took 123 µs a job against 137. | A finish waits up to 0.9 s and not 0.1, unless it is the loop's last. |
| Every claim of a settle is prefetched, one step of the way at a time. | Finding and ending claims fell from 6.3% to 3.7%. [An earlier attempt](many-slots-in-one-process.md#the-servers-time) gained nothing. | |
| Checkpoints save claims in the order of their runs, unsorted, and come less often if they hold many. | The sort was 2.7%. On real machines checkpoints and compactions were 12%, and up to 27% during joins. With a million claims they should come a third as often, which is computed and not measured. | A node replays up to 1 GiB of log after a crash, as it already did with a deep queue. |
| A bag's copies stay in use after a lone change. | With a change every 100 ms, serving reads fell from 4.8% to 3.0%. | |
| A call to the own node takes no buffer from the pool of packets. | Not measured alone. That pool made 10 to 14% of `Work`'s garbage. | |
| Large batches of columns are cut into blocks off the loop. | With `Work`, storing results on the loop fell from 4.2% to 1.9%. | 2.7% on other cores. |
| The log fills no file with zeros while its batches are over 128 KiB. | Such a log writes its first gigabyte once and not twice. Not timed alone. | Those syncs extend their file. |
| A take's twin has a smaller key, and a leader reuses its lists of ended claims. | Nothing that shows in the rate of plain requests. | |
| The compiler's profile is new, and has a fleet. | Not measured. | |

The three before the last were timed together. They raised `Work` by 4 to 5% in the two quiet pairs with a profiler, and the replicas' loops were 76 to 87% busy in place of 82 to 93%.

## What bounds each row

The busy share of a core, on each node:

| Work | Replicas' loop | Gateway's loop | Readers | Writers | All of a node | The load, in cores |
|---|--:|--:|--:|--:|--:|--:|
| A million slots | 57–71% | 24–36% | 23–29% | 14–21% | 160–200% | |
| 250,000 slots | 55–65% | 13–18% | 14–18% | 9–13% | 140% | |
| `Work` | 76–87% | 30–40% | 33–50% | 20–27% | 310–340% | 10 |
| Plain requests, on the leader's node | **100%** | 22–29% | 41–55% | 96–113% | 300% | 9 |
| The main number | 52–58% | 48–67% | 51–60% | 82–95% | 290% | 12 |

**A million slots** take 5.5 to 6 cores while they run, or 57 µs a job, and 2 to 3 for the 35 s in which they run down. Each second has 19,000 settles, 5,400 entries and 3,000 syncs.
A machine of 100 slots has only five jobs for a request, since an unstarted job may wait for just 0.8 s. An entry costs about 120 µs in Raft on three nodes.
Much of this is elastic. A trickle of finishes and four collectors keep 1.5 cores busy, because each step is taken at once, while 250,000 slots do 2.5 times the jobs on fewer cores.

| Share of the nodes' time, on four cores, in % | A fleet in wide bags | `Work` | Plain requests | The main number |
|---|--:|--:|--:|--:|
| Writing sockets | 11 | 7 | 29 | 27 |
| Reading them, decoding and checking | 12 | 12 | 26 | 17 |
| The gateway's loop | 17 | 11 | 12 | 20 |
| Leaders | 6 | 3 | 6 | 3 |
| Raft, ticks and turns | 18 | 16 | 4 | 8 |
| Applying | 16 | 17 | 15 | 8 |
| The log, which the fleet had in memory | 2 | 8 | 3 | 5 |
| Checkpoints, garbage, the scheduler and the rest | 18 | 26 | 5 | 12 |

**`Work`** fills ten of the twelve cores, so neither the load nor one loop bounds it. Its nodes allocate 4 KB a job. Saving the waiting jobs takes 3 to 14%, and no other place over 5%.

**Plain requests** are bound by their leader's loop, at 4.7 µs each. That is spread over a dozen steps. The two look-ups of the slot's record are about a sixth of serving and applying, the twin's map a fifteenth, and the tree of reservations less.
I expected prefetching the records to lift the rate, which was **a wrong guess.** The loss since release 0.2 is still unexplained. With no loop in the way, twelve cores would do about 350,000.

**The main number's** tail was not traced. I took it for the narrow start, but with `--wide` it was worse: 143,000 jobs/s at p99s of 51 and 57 ms.

## Not built

| Idea | Why not |
|---|---|
| Claims by ranges in the log | Decoding a settle is under 1% of `Work`, and ending its claims 2%. |
| Reused frames, and entries handed on uncopied | The largest copies are 2% for frames from peers, 1.3% for the log's buffer, and 0.8% for Raft's own. Entries keep their frames, so reuse needs counted references. |
| One look-up for a reply's equal parameters | The look-ups are 1.3% of `Work`, down from 1.9% since their key is a string. Finding the equal ones would cost as much. |
| Requests linger for 60 ms, not 20 | It would save perhaps a tenth of a million slots' time. But in the planner's model, a round trip of 80 ms takes a request from 4.2 jobs to 3.5. |
| [Huge pages](huge-pages.md) | They lost. |

The next large step for a fleet is fewer requests and entries: a longer hold on unstarted jobs, and a gateway that gathers its machines on few shards.
