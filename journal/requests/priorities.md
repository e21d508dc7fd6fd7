# Priorities, delays and moves

## The problem

A three-stage screen needed hand-written polling loops to run an urgent batch, to retry later and to reprioritise. Changing 986 jobs took 7.5 s.
The libraries' loops backed off by sleeping while they held the claim, and counted a job's free cancellations in each process. The main job could get no slower.

## Priorities

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does a priority live? | In the high bits of a bag key's area byte, so each has its own bag | In sequence numbers: picks, hints and cursors need append-only bags. At the end of the key: bags of one signature would be neighbours, but an open pattern would then meet priorities out of order. |
| How does a search know which to try? | The ledger lists those ever used, for each space and each of 1,024 buckets of signatures | Trying all ten: ten look-ups for every update and version check, some of them on disk. A list for each space alone: one urgent job would make every parameter's copy unsteady, since an empty bag's version changes with any write. |
| How does a request carry it? | A map among its tuples | A key of the request. A released node ignores unknown keys, and would store the tuples without their delay. A finish also needs one for each result, and the map travels through every buffer, group and digest that the libraries already had. |
| What does an update change? | The oldest match of the highest priority, which keeps it | Priority 0 only. It would wait for a tuple that `rd` finds, or make a second counter. The leader now searches each priority and logs a hint for each. |
| What if a pick's tuples have gone? | The replica takes the next match only if no higher priority has a tuple | Searching the higher ones at apply, which has no budget. |
| When are jobs granted ahead? | While the free jobs of the highest priority outnumber the claimed ones of all | Comparing within one priority. The first worker would take half of a small urgent batch, and start one. |
| How do workers of a keyed bag find urgent jobs? | One waiting call for each shard and open pattern, answered when the highest priority changes | The existing tour, every 256 requests, which a worker with long jobs never reaches. Polling, which costs the campaigns that have no priorities. |

The first version only hinted a loop to the urgent shard. A lone loop refilled its stock on every shard that it passed, and 50 urgent jobs took 2.8 s to start.
Giving a diverted loop no jobs of its own shard made that 0.17 s.

## Delays

Delayed tuples wait in their own area. Their timers are tuples whose first field is the time, so the store orders them, spills them to disk and drops them with their space. The store's records have no ordered search.

A leader cannot cheaply see delays inside compressed messages, and reading a clock into every entry would cost the main job. So a new timer holds only its delay, and the next `Promote` starts it.
That costs up to a tick, and nothing when no tuple is delayed.

| Clock | Why not |
|---|---|
| The cluster's stamp | It jumps to the fastest clock and never returns. |
| The leader's calendar | One that was a day ahead at the write would hold a retried job for a day. |
| Monotonic time alone, logged | A delay would not count the time in which the cluster is down. |

The shard's clock takes the larger of the last two at each change of leader. A wrong calendar can then make a tuple early, and can hardly make it late.

The budget of one tick was first 32,768 tuples a node. Ten million in one bag then fell due in 6.1 s, with a bystander's p99 at 7 ms. Spread over 64 shards they took 3.2 s at 79 ms, because each node also applies
the other two leaders' budgets. 12,288 gave 22 ms, and 10,240 is the present value. A `Promote` still reads cold blocks on the loop; fetching them ahead was not tried.

The simulation found that a count which gives a later value can see a tuple both before and after it falls due. Counting the delayed area first makes that the only error, and it cannot end a polling script early. The guarantee says so.

## Moves

The plan was `ClaimMany` and `FinishMany` in the client. That sends every tuple over the network twice, needs a filter on priority in claims, and charges jobs a loss if the mover dies. A take whose entry stores the tuples again
needs none of that. It is exactly once because removal and insertion are one entry, and the outbox carries tuples to other shards.

## Figures

Three nodes with 64 shards on 12 cores of one machine, which other work kept at a load average near 40. One run each. Jobs are `("job", int, string)` of about 35 bytes. The bystander writes a tuple every 2 ms to another space.
Nodes had `--memory 256MiB` and stayed under 226 MiB, except with 90 million jobs, where they had 1 GiB and stayed under 520 MiB.

| 50 urgent jobs: the first and the last start after | 1 worker, jobs of 1 ms | 64 workers, 1 ms | 64 workers, 100 ms |
|---|---|---|---|
| Behind 1 million, keyed | 21, 173 ms | 15, 121 ms | 214, 321 ms |
| Behind 90 million, plain | 22, 89 ms | 13, 16 ms | 112, 112 ms |
| Behind 90 million, keyed | 40, 158 ms | 17, 117 ms | 110, 215 ms |

| Due at one moment | The first appears after | All after | Bystander's p99 | Elections |
|---|---|---|---|---|
| 1 | 44 ms | | 5 ms | 0 |
| 10 million, plain | 27 ms | 19.6 s | 3 ms | 0 |
| 10 million, keyed | 31 ms | 6.8 s | 22 ms | 0 |

500,000 tuples with a timer each, due within one second, took 6 s with a bystander's p99 of 38 ms. That run had the first budget, and busier cores.

| Move | To another priority | To a keyed space | Bystander's p99 |
|---|---|---|---|
| 1,000, plain | 2 ms | 6 ms | |
| 10 million, plain | 1.1 s | 6.1 s | 9 and 12 ms |
| 2 million, keyed | 0.6 s | 1.7 s | 15 and 12 ms |

The main job, as server CPU for each job in `bench campaign --workers 3000 --job-length 60ms --form reads --duration 5s`, just before and after the core's change (5fd5167), two runs each:

| | Before | After |
|---|---|---|
| Plain | 146, 143 µs | 148, 136 µs |
| Keyed | 153, 152 µs | 157, 153 µs |

Those differences are within this machine's noise. The leader's `BenchmarkJob` allocates as often as before.
