# A worker loop for many slots

## Problem

A million slots with jobs of 10 s were 58 to 66% idle, at 363 µs of the servers' time for a job ([the fleet benchmark](../speed/fleet-benchmark.md#a-million-slots-in-calm)).
The loop was made for one slot. A machine of 64 slots kept two jobs in stock and sent each finish at once. Once replies were slow its stock was gone, and each slot finished and claimed by itself.
So the load rose as the cluster slowed down.

## The arithmetic

An average machine ends six jobs a second. A request costs the servers roughly what ten jobs in it do, unless it shares its command with others. So 40 µs a job needs several jobs in each request, which means about one request a second from each machine.
No slot can wait that long: 1% of a job is 100 ms. So the jobs must wait, in a stock that lasts most of a second, and the finishes with them.

A finish that waits is lost if its machine dies. With 15% of the machines dying unannounced in three minutes and a mean wait of 0.4 s, that is 0.03% of the fleet's time.
The binding limit is another: an unstarted job goes back within a second, so that idle workers and urgent jobs do not wait for it. That promise was kept, and sets the period at 0.7 s.

## The design

Package `supply` is a pure planner, which the library, the simulation and a model of one machine all drive. It orders like a shop: when the stock is down to a reserve, it asks for a batch, in the request that carries the finishes.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a slot without a job do? | It waits, and is counted in the next request. | Its own finish and claim, as before. That is the collapse, and [bug 580](../bugs/580-slot-waits-for-its-own-finish.md). |
| How many requests are under way? | One, as a rule. So a batch is whatever gathers in a round trip, and grows with the load. | A window that shrinks when replies are slow. It stays only for jobs that take no time. |
| One request for idle slots and for stock? | It asks ahead for both. If the cluster refuses, a claim follows, and the loop asks only for idle slots for a while. | A second number in the protocol. It would save a round trip now and then, and need a log format. |
| Stale jobs | They go back in the request that replaces them. | A probe, a return and an ask. A loop of one slot keeps those three, for its order and for elections. |
| A claim that blocks | One for all idle slots, and another only once as many slots again are idle. | Strictly one: if it met a dead shard, the machine would stop. Replacing it as slots fall idle: each costs a logged cancel and its place in line. |
| The gap, at boot | The latest job's length over the number ended. | The mean of the first jobs. Those are the shortest, so the loop would stock several times too many. |

The model (`go test -v ./internal/client/supply`) has log-normal jobs and a fixed round trip.

| Slots | Job | Round trip | Idle, % | Jobs for each request | Jobs returned for each run |
|--:|--:|--:|--:|--:|--:|
| 16 | 10 s | 10 ms | 0.001 | 1.0 | 0.73 |
| 64 | 10 s | 10 ms | 0.001 | 4.2 | 0.17 |
| 192 | 10 s | 10 ms | 0.000 | 11.8 | 0.08 |
| 64 | 10 s | 500 ms | 0.024 | 4.9 | 0.17 |
| 64 | 1 s | 10 ms | 0.000 | 15.8 | 0 |
| 16 | 0.25 s | 240 ms | 0.033 | 15.2 | 0 |
| 64 | 1 h | 80 ms | 0.002 | 1.0 | 0 |

I wrote that test's bounds before its first run, and three guesses of batch sizes and one of the longest wait were a little too hopeful. They now follow these figures.
The run also found two faults. At round trips of 5 s, finishes left apart from the asks, and a very fast loop alternated between batches of 1 and 16.

## Following the bottleneck

"Small" is one run of 150,000 slots with the nodes on two cores of a busy machine, where fixed costs weigh far more. "Full" is one run of a million on the quiet machine of the fleet benchmark.

| Step | Why | Result |
|---|---|---|
| The planner | | Small: 0.003% idle at 110 µs, with 3.7 jobs a request. Full: **still 51% idle,** at 144 µs. |
| A reply says how long its request waited at the node | Once replies took 1.9 s, every job read its parameter again: 66,000 reads beside 14,000 settles. | Under 10 reads a second in a full overload. |
| Small settles share a command | Each had its own entry and delivery. | Small: a third fewer commands at the jobs' leader, and **no time saved.** A turn seldom has two requests, and the nodes took as many turns. |
| Unhurried settles wait for the gateway's next tick | So that turns have many. | Small: from 110 to 71 µs, and half the log entries. |
| More memory by default | Full, at 850,000 slots on one shard: 39% idle, with 16,000 claims a second. By its sizes, the claims' share of 2 GiB ends at 830,000. | That cause was computed, and not measured apart. |
| A machine stays on its shard, and has one request under way | In a wide bag, machines moved after the fullest part. Each move scatters ten seconds of finishes. Full: 49,000 requests for 49,000 jobs. | Small, with [the gateways' new choice of shards](../wide/wide-routing.md): from 6,800 requests a second to 4,200. The two were not measured apart. |
| A claim's reads wait longer while all reads are slow | The gateway gave them up after 400 ms, and each job then made its own. Full, on a starved host: 46,000 reads a second. | 200,000 slots on one core: from 5,900 and 6,900 reads a second to 1,000, and from 4.6 and 6.3% idle to 3.7%. |

A longer beat would also have filled the turns, but every other client would have waited with the fleet. So the request says whether it may wait.
I also tried scaling a shard's free jobs by its claimed ones, to spread the machines. It changed nothing at the small size, and the gateways' new choice replaced it.

## The targets

These are single runs with three nodes on 12 of 32 virtual CPUs, and 35 s or less of calm. Each node had about 5 GiB by default. The builds also have wide bags, and [claims without timers](../jobs/leases.md).

| Work | Target | Measured |
|---|---|---|
| A million slots, jobs of 10 s | Under 1% idle at 40 µs | 0.003% at **71 µs**, with 26,800 requests and 6,400 log entries a second |
| The same, as the first run on a fresh machine; two runs | | **30% and 8.5% idle** |
| 250,000 slots, jobs of 1 s | Under 2% idle at 25 µs | 0.01% at **27 µs** |
| A million slots for a minute, in which a server dies and 10% are preempted | Under 2% lost, with 30% in three minutes | 0.41%, and 3.1% in the worst 5 s. **Its audit timed out.** |
| 100,000 slots for a minute, a dead server and 30% preempted; two cores | The same | 0.14% |
| Jobs of 0.25 s at 240 ms, on an earlier build | 97% busy | 99.98% |

**The first runs.** In both, the virtual CPUs waited long for the host's: 558 and 133 s. But so did those of the good run, for 171 s. Memory that is touched for the first time may be the cause, and that was not traced.
The first came before the last step of the table above, and the second had the patch's read gap. Both show that the servers have little to spare at this size.

**The audit** waited for jobs that the cluster was sparing for dead machines. It now waits as a worker, which brings them back. That was checked at 10,000 slots.

**The servers' time is missed.** [A patch](many-slots-longer-hold.patch) holds jobs for 1.5 s and not 0.8, and also paces the reading of clients on a node that is too busy for its beat. It halved the requests, to 13,300 a second, and gave 57 µs.
It was not adopted: it still misses, and unstarted jobs would keep urgent ones and idle workers waiting for twice as long. From those two runs, a request costs about 100 µs and the rest is 4.3 cores.
In profiles of the small size, that rest is applying entries on three replicas, where most time is cache misses in the table of claims; an entry for each of 64 shards at each tick; and a beat that takes a third of a core on an idle node.
The next things to try are gathering a gateway's machines on fewer shards, and lingering for several ticks if jobs are long.

### Three runs of the finished loop

These took turns with release 0.3, at 2fbdb331. The host kept the processors waiting for 530 and 800 s in the first two rounds, and for 2 s in the third.
The driver is a second load generator. It runs all its slots in one process, starts them at once and has no warm-up.

| Work | Idle, % | Servers' µs a job | The driver's own µs a job |
|---|---|---|---|
| `bench fleet`, a million slots | 0.365, 0.012, 0.003 | 75, 70, 70 | |
| The driver, a million slots | **73, 47, 12** | 296, 161, 110 | 388, 288, 188 |
| The driver, 250,000 slots with jobs of 1 s | **63, 49, 33** | 92, 43, 38 | 303, 135, 103 |

Every run was verified. Release 0.3 ran only the last row, and ended in errors each time.
**The targets are stated for the driver, so they are missed.** In the quiet round it used about 14 of its 20 cores, so the client may be the limit as much as the start. Neither was profiled.

At 6b14ebf5, one run of a million slots for three minutes, with a leader killed and 30% preempted, lost 0.162%: 0.137 idle and 0.025 unstored. Runs that a notice cut short were a further 0.62%.

## What it costs

One node on a busy machine, with the library before and after side by side. Single runs.

| | Before | After |
|---|--:|--:|
| 8 slots, 400 jobs of 0.2 s: first result, and all | 110 ms; 10.5 s | 116 ms; 10.6 s |
| 8 slots, 80 jobs of 2 s | 1.02 s; 21.9 s | 1.02 s; 21.8 s |
| 10 machines of 64 slots, 5,000 jobs of 2 s, which is mostly tail | 380 ms; 24.7 s | 365 ms; 24.7 s |
| An urgent job's result among jobs of 3 s, on 10 such machines: median, longest of 15 | 65 ms; 97 ms | 99 ms; 233 ms |
| The same on one machine | 133 ms; 332 ms | **541 ms; 767 ms** |
| `bench overload --form work --factor 10` with the nodes on one core: share of the peak, and jobs/s | 43%; 37,500 | 167%; 313,000 |

A lone machine starts its stock before it gets an urgent job. In the middle of a campaign, a result is stored up to a third of a job's length later than before.
The overload's rate passes its "peak" because the peak is measured with a tenth of the slots, and so with smaller batches. That row's builds also differ in their servers.

## A race that the tests found

Python's `test_a_paused_worker_s_child_starts_no_stale_job` failed once, and then in 1 of 200 runs beside busy processes. One whole queue of 229 jobs had started with old reads, just after the worker was resumed.
The worker checked those jobs' ages, and only then read the clock for their `start_by_ms`. A stop in between, which I infer from that pattern, gave them a new deadline. It now reads the clock first. No test forces a stop at that instant.

## A test that was wrong

Python's `test_a_worker_that_was_cut_off_starts_none_of_its_lost_jobs` failed in two ways when 14 copies ran at once. Neither was a wrong answer.

- In 7 of 441 runs, a claim stayed after the cut. A node tells its clients of its address in its first second, and the proxy passed that on, so the client went round it. With a wait of 3 s before the cut,
  the claim stayed in 3 of 4 runs. With that advice dropped, it stayed in none of 604.
- In 1 run, job 1621 started too. A job can pass others whose queue has expired, and so start before job 1000. That was seen once more in 608 runs, and in none did a job start after the cut.
  The test now compares with the jobs that had started by the cut.

## Left

- A loop with detached claims, or a limit of 0 jobs ahead, still makes requests from each slot. So does each failed job, and each job that meets the loop's deadline.
- In a campaign's last round the cluster grants nothing ahead, so each job needs a request until replies slow down. That was not measured at a million slots, and nor were jobs of an hour.
- A claim that is stuck on a dead shard holds up the slots that it was made for.
