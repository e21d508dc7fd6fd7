# The rooms of the leader

## The problem

`shard/leader` had 14,386 lines in 102 files, and 578 methods on one struct. Any of them could reach any state. The tick called 22 hooks by hand, and `call` had a field for every feature. The aim was no package over about 5,000 lines, and no struct over about 150 methods.

## The design

Each feature is a package with a `Leader` type, which embeds `kernel.Term`: the shard, its machine, the log, the barrier and the budget. What a feature needs of another is a function in its `Needs`. `features.go` supplies those, and has one table for the order of starting, flushing and ticking. Each feature has its own table of commands. The linter lets a feature import only `kernel` and `search`.

A call is still one allocation. `kernel.Call` is embedded in `match.Call`, and that in the leader's `call`, so each layer sees only its own fields.

Lines leave out tests. The sums include about 200 lines for saves and second copies, which came in meanwhile.

| Package | Lines | Methods of its leader |
|---|--:|--:|
| Before | 14,386 | 578 |
| `match` | 3,899 | 159 |
| `leader` | 3,706 | 174 |
| `walks` | 1,938 | 50 |
| `leases` | 1,434 | 57 |
| `wide` | 846 | 46 |
| `rounds` | 718 | 29 |
| `values` | 718 | 27 |
| `inspect` | 639 | 22 |
| `outbox` | 598 | 36 |
| `kernel` | 571 | |
| `delays` | 349 | 15 |
| `caps` | 222 | 13 |
| `search` | 193 | |
| `records` | 118 | 5 |
| `groups` | 74 | 3 |

## Cuts that changed

- **Matching first stayed with the log,** since it owns most fields of a call. That left 7,260 lines and 314 methods in `leader`. Embedding the calls in layers let it leave.
- **Moves are in two rooms.** Moving all of their steps would have exported every field of the pager. So `walks` picks a batch, and the leader logs it. A shipment holds reservations, so it stays in `match`.
- **Spared jobs** asked the waiters' groups directly. `leases` now asks only whether a bag or a job is wanted.
- **Rounds of updates** kept calls that hold room under a quota. They now see that as three methods, `rounds.Creators`.

## Limits that were missed

- **`leader` has 174 methods.** 57 of them are the quotas', which are about to be rewritten as one policy. Without them it has 117.
- **`match` has 159.** Waiters, reservations and takes call each other for every job. A cut between them would export most fields of `group` and `reservation`.
- **48 lines still test a command's kind.** The paths that all calls share, from `Serve` to `applied`, now go by traits in the tables. 32 of the rest are in `match`, where a Take, Reserve, Update and Settle share one queue and differ at each step. Traits there would only rename the kinds. 12 are in the gates for quotas, settings and room, and belong to the policy's rewrite.
- **Features stop in an order of their own.** The old order of withdrawing calls differs from that of the tick, and one order for both might have changed the traces.
- **The scripted tests stay in `leader`,** since they drive a whole replica.

## Checks

Each step was compared with its base by `sim.Report.Trace`: three seeds of each of nine simulations, and one more run of each with small thresholds and restless spans. All 36 were equal at each landing.

`BenchmarkJob` ran five times for each build, alternately, on four cores of a busy machine. Its medians before and after the features left were 12.8 and 12.9 µs for a lone finish, 1.43 and 1.40 µs for 32 merged ones, and 1.07 and 1.04 µs for batches of 64. Runs of one build differed by 30%, so that rules out only a large loss. The count of allocations was more telling: it showed one more for each delivery, a method value in `FollowShipments`, which is now avoided.

The fault check ran once after the split, with `--duration 90s --jobs 300 --seed 1`, on four cores of a machine whose 32 had a load of 50. **It failed.** While four nodes joined, one `wait` had no answer for over 8 s. It reported no other kind of violation, but it stopped after 39 s and two faults. The same command at 5bef92fe, before the split, also broke the bound of 5 s, later and at another fault, with a `wait` and two open `inp`s. Both look like bugs 171 and 641, but neither was traced to its cause.
