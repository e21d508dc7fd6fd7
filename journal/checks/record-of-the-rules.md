# The record of 0.6's rules under faults

An independent check, by someone who wrote none of the rules, of the moves on all shards, or of the earlier changes to the two checks. Every run had eight cores of a machine whose other cores were full, and shared its disk.

## The runs

| # | What | Commit | Seed | Figures | Verdict |
|--:|---|---|---|---|---|
| 1 | Short form, cluster 0 | b16dcef3 | 1934819228 | 157,944 requests, longest stall 3.0 s | Pass |
| | Cluster 1, small thresholds | | 1160425012 | 40,938 requests, 6.9 s. It stopped after three faults | **`live`** |
| | Cluster 2, five replicas | | 2462807473 | 24,580 requests, 2.6 s | Pass |
| | Cluster 3, wide | | 1732564257 | 37,540 requests, 6.0 s | **`live`** |
| | The scenarios | | | `TestHTTPWaitersOnACutOffNodeAreToldWhatIsKnown` sent an HTTP take with no ID | **One failed** |
| 2 | Second checker, `-short` | b16dcef3 | 1 | 666,382 requests, 12 faults, 3.3 s, 92 of 92 forgeries caught | Pass |
| 3 | The new scenario for `node catch-up`, with the old rig | b16dcef3 | | Not whole after 90 s | **Failed**, as expected |
| | The same, with the mended rig | b16dcef3 and the mends below | | The shard answered without the operator | **Failed:** bug 2300 |
| 4 | Second checker: `mix`, `saga`, `frost`, `endings`, `orders`, `thaw`, `ferry` and `timers`, on five nodes | The same | 2300 | 167,530 requests, 9 faults of which 3 were kills, 1.2 s, 21 of 21 forgeries | Pass |
| 5 | Default fault check, with Python, for 8 minutes | The same | 2134583711 | 1,446,095 requests, 300,389 jobs, 48 kinds of fault, 5.7 s. It stopped after 446 s | **`live`** |
| 6 | With the fix of 2300: the tests of `consensus` and `cluster`, the simulation's of disks, copies, recoveries and upgrades, `TestSimulation`, and the new scenario eight times | 67e9260d before its last rebase | The defaults | | Pass |
| 7 | Short form and scenarios after all the fixes, with the Makefile's `-p 2` | 67e9260d | 2943527347, 3423008264, 3997907224, 2356956456 | 369,972 requests, longest stalls of 2.4, 4.8, 4.3 and 2.4 s | Pass |
| 8 | Second checker, basic workloads, with disks rolled back and emptied | 67e9260d | 2301 | 373,434 requests, 5 faults, 2.1 s, 90 of 90 forgeries | Pass |

I compiled at the lowest priority during runs 1, 4 and 5, and the first row of run 3 idled beside run 4.

**The broken bounds of run 1** belong to [171](../open/171-five-replicas-break-the-bound.md), and were not mended. Both clusters were mending after `recover`, and both owed answers from 42.4 to 42.7 s on.

- Cluster 1 reported two `out`s of `scanned`. Eight took over 5 s, up to 6.9 s.
- Cluster 3 reported an open `move` by a range over HTTP, and a `move` of `[q 2]`. Its record also has slow finishes that claim, adds, scans, `inp`s and a `cancel`.
- The answers of both fell to a fifth in the same half second, at 43.5 s, although their recoveries had ended a second apart. Four clusters and the scenarios shared the eight cores then. So I suspect the machine, but did not prove it.

Both went on to their final audits, and neither had a loss or a wrong answer. No fix touches these stalls, so run 7 does not clear them.

**The broken bound of run 5** belongs there too. A `wait` on two keyed stages was owed from 436.2 s on, and the longest stall was 5.7 s. That was in `greedy-clients`, which began 1.7 s after all five nodes had lost power. The final audit found nothing else.

## What is promised, and what the records say

"Held" means that a run above checked it under faults, and found no loss or wrong answer.

| Promise | Checked by | Outcome |
|---|---|---|
| An acknowledged `out` survives, and a retry stores nothing twice | `bags`, `deep`; the checker's `bag` | Held |
| One take for a tuple, one answer for an ID, and no return | `bags`, `histories`; `bag`, `lin` | Held |
| Linearizability, also on the minority side | `histories`, `counters`, `parameters`; `lin`, `register`, `stale` | Held |
| A blocked take is woken | `wake`, `bounds`; `wake`, `thaw` | Always woken, but see the broken bounds |
| No false "none" | `relay`, `bags`; `relay` | Held |
| No stranded reservation | Both final audits | Held |
| A time-out or refusal changed nothing, and an abandoned take loses nothing | `abandons`; `endings`, `orders` | Held |
| A job counts once, leases last, tries have causes, and `wait` is not early | `campaign`, `ahead`, `contests`, `holdings`, `stages`; `campaign`, `workers`, `saga`, `scripts` | Held |
| Order, priorities, delays and groups | `ladders`, `delays`, `groups`; `model`, `mix`, `timers` | Held |
| Wide bags, large values, caps, quotas, pauses, scans and watches | The workloads of those names; `mix`, `saga`, `frost` | Held |
| Empties, drops, backups, loads and drains | `drops`, `exports`, `backups`; `drop`, `backup`, `files` | Held |
| Bad disks, copies, changes of members and recovery | The faults of those names | Held |
| 0.6: moves, cancels and requeues on all shards | `moves`, `ladders`, `delays`; `trip`, `ferry`, `model` | Held. No HTTP caller sends their `cursor` |
| 0.6: an HTTP take is recovered by its ID | `abandons` | Held. The refusal of one without an ID is not checked |
| 0.6: members are never taken | `mix`, `frost` | Held. The fault check never tries |
| 0.6: `space empty` removes caps | `mix` | Held. The count of discarded tuples is not checked |
| 0.6: a setting that was given up undoes no later one | `orders` checks only that each ending is true | **Not checked,** nor is HTTP's `version` |
| 0.6: a restored disk waits for `node catch-up` | The new scenario | **Broken, and fixed:** [2300](../bugs/2300-a-mended-replica-ended-other-shards-disputes.md) |
| 0.6: a stage has begun for good, and `after` is transitive | The waits of `campaign` and `ahead` show that a begun stage is not refused | The refusals and the links are **not checked** |
| 0.6: a lone slot's order, stopping lost runs, and blame by a sound process | `ahead` shows that no try lacks a cause | Otherwise **not checked** |
| 0.6: Python's copies and futures, witnesses, threads, scratch folders, frames, overlapping loads, URLs, Slurm, HAProxy and the time left | Nothing | **Not checked** |
| 0.6: the rolling upgrade, and older folders | Nothing in these runs | **Not checked** |

[What holds each promise](../../docs/internals/promises.md) names the other tests of those that are not checked here. Every test that it names exists.

## Are the checks as strict as at 2ac66ff3?

| Change | Verdict |
|---|---|
| `ferry` finishes members through a roaming client | **Sound.** The audit is owed an answer as a roaming caller, but `sure` chose a pinned client for about a fifth of the finishes. One that is pinned to a killed node waits for its return, which is how the two stalls of 11 s ended. Their records were not kept, so that rests on reading and on run 4, with 1,039 such claims and no stall over 1.2 s. The refused take, the claim and the finish now share one 5 s, which is stricter. |
| `ferry` lifts a quota that bars its claims | A little weaker, by the rule: such a space can no longer be drained. A failed finish was not counted as the audit's, and now is. |
| Waits pass allow-empty | **As strict** about early and late ends, since the flag only lifts the new refusal. So neither check tests that refusal. |
| `abandons` repeats HTTP takes by ID | Stricter, as it excuses no lost reply. But it **could fail falsely:** it took a repeat's `timeout` for "won nothing", and a node that knows no leader gives that too. I found this by reading. Each take now gets a spare match, and is repeated until it returns a tuple, as 99 were in run 5. |
| The rig's catch-up | **It did not work,** unless the restored node was the first member: the rig stopped at the first that reported a waiting shard. Mended, with a scenario. No fault has reached it, since each lets all nodes see the restored node's later start. It would hide a needless question about a restored disk, if that cost under 5 s. |
| `frost` excuses a take that meets a member | It checked nothing in return. It now reports a member that was taken. |
| `mix` | Stricter: a refusal needs a matching member, and it no longer waits for a cap after an empty. |
| `endings`, `thaw` and `timers` claim or cancel members | As strict, for what the rule still allows. |
| `spread_quota` cancels in place of a drain | As strict about the quota. `quotas` still takes at the limit. |
| HTTP takes get IDs; `values` drops its test for version 4; logs are kept | As strict. |
| Planted bugs | The four that are gone went with their code. I did not run those that were planted anew; they only apply. |
| The scenario of HTTP waiters on a cut-off node | Overlooked, so it always failed. Its unnamed waiter is now a `claim`, with the same assertions. |

My own changes to `abandons`, the rig, `frost`, `ferry` and the two scenarios have not been checked by anyone else.
