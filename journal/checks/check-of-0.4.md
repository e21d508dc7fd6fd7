# The independent check of 0.4

The checker wrote none of the product's code. No run on real processes lost, doubled or misreported a tuple. The simulation found one loss of confirmed writes, which is fixed.
**The bound of 5 s does not hold when nodes fail in an overload.** The last commit checked is 8a40d71c, and only by the short plan.

## What is promised

[What holds each promise](../../docs/internals/promises.md) has the whole list. In short, and with the workloads of the [second checker](../../internal/verify/checker/README.md):

| Promise | Checked by |
|---|---|
| An acknowledged `out` survives a minority of dead, old or empty disks, and a retry stores nothing twice | `bag`, `flood` |
| A tuple is taken once, and a request ID has one answer | `bag`, `flood` |
| Operations are linearizable, no node gives an old answer, and no probe a false "none" | `lin`, `register`, `stale`, `relay` |
| A blocked take is woken, and any request answered, within 5 s of a majority | `wake`, and every request |
| A time-out or refusal changed nothing, also while calls are held back and reordered | `flood`, `bag` |
| A job counts once, a worker that is done has seen all results, and no healthy job is parked | `campaign`, `workers`, `fleet` |
| A claim lasts while its worker is connected and for a lease after, and a dead worker's job comes back | `holders` |
| A scan sees what stays once, and from cluster version 4 on outlives elections | `views`, `steer` |
| An open take gets a bag's oldest match | `order` |
| A write that began after a drop gets `no_space` | `drop` |
| An upgrade from 0.3 keeps these, with 0.3's libraries connected | `SHARDLINE_UPGRADE_TO` |
| A recovery keeps all that its best replica has, also if it is interrupted or run twice at once | `recover-*`, the simulation |

One promise became weaker: a claim may now last one lease, and not six, if its shard first hears late of a connection that its worker had left. [Leases](../jobs/leases.md) says that 0.3 behaves so too.

## Method

The project's second checker differed from its original only in allowing parked jobs in `wait`, and in comments. Five workloads, three faults and the upgrade were then added, and are now part of it.
The recoveries lose nothing by construction: the two nodes that are given up are first cut from each other, so the third replica has every confirmed write.

Clients and nodes shared four cores of a busy 32-core machine. The checker asks for six, so `-rate` was 0.3 to 0.5, and the cores were still mostly over 80% busy. Every run had `-strict` and Python.
A probe on those cores timed a sync ten times a second, and its own waking, which was never over 65 ms late. "Sync" is its slowest sync, and "stall" the longest wait with a majority.

## Runs on real processes

| Commit | Run, and seed | Requests | Faults | Stall, s | Sync, s | Verdict |
|---|---|--:|--:|--:|--:|---|
| feed1ea4 | Whole plan, 5501 | 2,082,138 | 91 | 10.3 | 1.2 | **Failed:** 134 stalls (554), and 13 unknown outs (504) |
| feed1ea4 | New workloads, 5502 | 27,917 | 5 | 0.6 | 1.2 | Checker wrong: a dead holder could still release, and a worker's summary was read as a report |
| feed1ea4 | Recoveries, 5503 | 330,145 | 4 | 1.3 | 0.7 | Checker wrong: it left a cut in place, and then asked for repair |
| e02a0d7b | Flood of 9,000 callers, 5511 | 1,860,169 | 9 | 2.5 | 2.6 | Checker wrong: it kept 311 claims whose finish got `unavailable` |
| e02a0d7b | A build with windows of 2 to 16 calls, 5512 | 372,729 | 10 | 6.2 | 0.8 | **Failed:** 554. Reordering gave no wrong answer |
| e02a0d7b | Upgrade, 5513 | | | | | Void: a clean-up deleted a starting node's folder |
| e02a0d7b | Upgrade, 5513 | 248,145 | 15 | 2.4 | 0.1 | **Failed:** 3 unknown outs by 0.3's libraries (504) |
| 0685c9f4 | Leases and workers, 5531 | 59,961 | 24 | 3.0 | 0.2 | **Failed:** [one holder lost claims](#not-explained) |
| 0685c9f4 | Leases in an upgrade, 5532 | 90,997 | 20 | 1.3 | 0.2 | Passed |
| 0685c9f4 | Recoveries, 5533 | 99,512 | 3 | 6.2 | 2.3 | **Failed:** 555, with the disk quiet then. Five further stalls, up to 11 s, counted an outage against a lease; the checker no longer does |
| 0685c9f4 | Flood, 5534 | 1,623,599 | 9 | 3.8 | 0.2 | Passed |
| 0685c9f4 | Fault check, 5535 | 442,540 | 48 | | 0.2 | Passed |
| 3e688ce4 | Holders in storms, 5541 to 5544 | 23,942 | 119 | 2.7 | 1.0 | All four passed |
| 0.3 | The same, 5541 | 5,474 | 22 | 1.0 | 0.2 | Passed |
| 3e688ce4 | Two tries to show 555 again, 5533 | 97,981 | 8 | 0.8 | 0.2 | Both passed |
| 4a433707 | Flood, 5551 | 2,193,556 | 9 | 7.9 | 0.0 | **Failed:** 557 |
| 4a433707 | The same with tracing and without `fleet`, 5551 | 1,850,043 | 9 | 4.6 | 0.0 | Passed |
| 4a433707 | The same, 5561 | 1,971,697 | 9 | 5.5 | 0.0 | **Failed:** 557 |
| 4a433707 | Upgrade, 5552 | 260,352 | 15 | 2.4 | 0.5 | **Failed:** 2 unknown outs by 0.3's libraries (504) |
| 4a433707 | Leases and workers, 5531 | 59,522 | 24 | 3.7 | 0.1 | Passed |
| 4a433707 | Leases in an upgrade, 5553 | 92,641 | 20 | 1.8 | 0.1 | Passed |
| 4a433707 | The plan's first cluster, 5501 | 641,343 | 30 | 4.8 | 0.4 | No violation, but a [missed forgery](#missed-forgeries) |
| 16cf93ab | Recoveries, 5533 | 77,243 | 3 | 0.9 | 0.0 | Passed |
| 16cf93ab | Fault check, 5562 | 410,834 | 48 | 2.2 | 0.1 | Passed |
| 16cf93ab | Short plan, 5563 | 255,901 | 12 | 5.1 | 0.1 | **Failed:** 559, and a missed forgery |
| 16cf93ab | The case of 557 | | 9 | 5.7 | 0.1 | **Failed:** 557 |
| 0.3 | Flood without `views` and `order`, 5551 | 2,202,412 | 9 | 4.8 | 0.0 | The bound held. The run failed four times on `--persistent`, which 0.3 lacks |
| 8a40d71c | Short plan, 5563 | 246,454 | 12 | 3.1 | 0.0 | Passed |

The fault check had `--shards 16 --jobs 200 --ops 400`. A flood has 24,000 callers unless its row says otherwise.

Bug 554 was traced with `-nodes 3 -shards 64 -faults add-remove,rolling`. These are the stalls, in seconds:

| Build | Seed 5521 | Seed 5522 |
|---|--:|--:|
| 0.3 | 2.2 | 2.4 |
| e02a0d7b | 6.1 | 6.3 |
| With no new call passing an old one | 2.9 | 7.8 |
| With unlimited windows | 5.5, of a finish beside a sync of 3.2 s | 2.2 |

## Replacing a leader

`bench/failover --trials 1 --workers 300 --rate 1000` ran three times for each build, alternating. These are the longest waits, in ms. The third run of 0.3 met a sync of 7.4 s. The 528 ms are not explained.

| The leader is | 0.3 | 3e688ce4 |
|---|---|---|
| Killed | 65, 47, 55 | 528, 64, 60 |
| Frozen | 725, 741, 786 | 700, 705, 717 |
| Cut off | 758, 737, 766 | 737, 750, 721 |
| Cut from its peers | 328, 322, 20,316 | 395, 324, 350 |
| On a stuck disk | 496, 498, 5,112 | 504, 512, 496 |

## Simulation

A count of seeds is for each of `TestSimulation` and `TestLoopsThatWorkAhead`.

| Commit | Seeds | Failures |
|---|---|---|
| feed1ea4 | 1,500 from 5500000 | 5500228 (550), 5500563 (551), 5500954 (552), 5500707 and 5501453 (553) |
| 0.3 | 3,000 from 5500000, loops only | None |
| e02a0d7b | 800 from 5510000, small thresholds | None |
| 0685c9f4 | The five seeds that had failed | None, though 551 and 553 were not mended: a seed's story changes with the code |
| 0685c9f4 | 1,200 from 5520000 | 5520127 (553) |
| 0685c9f4 | `-upgrades 200 -recoveries 200` | Recovery 72 (556) |
| 3e688ce4 | `-disks 60 -twins 100 -members 100 -rebuilds 100` | None |
| 4a433707 | 1,000 from 5530000 | None |
| 4a433707 | 600 from 5540000, small thresholds | 5540587, whose story is that of 551. It also fails at 16cf93ab |
| 16cf93ab | `-recoveries 800` | None |

## Findings

| Bug | What | In 0.3? | State |
|--:|---|---|---|
| 556 | Two `recover` commands at once shut out the node with the best logs, and **lost confirmed writes** | No | Fixed |
| 550 | A node that set an older disk aside never joined again | Its code is, but no seed showed it | Fixed |
| 552 | A late hello made a sound new node set its data aside | The same | Fixed |
| 554 | Open probes waited in the windows, for up to 23 s while leaders moved | No | Fixed |
| 555 | Nodes that a recovery had left out still greeted clients | No | Fixed |
| 504 | Its first fix still gave `outcome_unknown` to an out that began after a drop | Yes | Fixed, but not for 0.3's libraries |
| 553 | The simulation waited 30 s for a probation that the manual lets last 40 s | Yes | The simulation now counts relapses itself. Both seeds pass with that at feed1ea4. A planted probation of 50 s fails, and one of 48 s does not |
| [551](../bugs/551-move-beside-a-dead-voter.md) | A move beside a dead voter needs its successor. That was still a learner when it was lost, so the shard had lost only one voter, and the simulation is right | Not tried | **Open** |
| [557](../bugs/557-one-client-stalls-in-an-overload.md) | In an overload, single clients wait for over 5 s after a fault | Not in one run, at 4.8 s | Fixed later |
| 559 | After an outage, one gateway's directed requests trickled out over 4 s, while the same shard answered through the others | Not tried | Probably fixed by ab0f54c5, after which the same seed passed once |

### Not explained

At 0685c9f4, between `storm` and the end of `vanish`, one live holder lost its three claims with leases of 2 and 3 s, and kept three with 5 s. That is allowed if it was without a connection for 3 s, which the record could not show.
`holders` now records each dial and close. The loss did not come again in any later run. A client whose connection is cut every 2.5 s now pauses for up to 0.7 s before it dials, where 0.3 did not pause, and kept a lease of 1 s.

### Missed forgeries

A run also fails if no forgery of some kind is noticed. `model/4/take-order` turns a take-back into a release, which shows only if a later take depends on that order, and a short run has few take-backs.
It and `model/21/top-order` are missed in short runs against 0.3 as well. The whole plan caught all 84.

## Not checked

The whole plan ran only at feed1ea4, so five replicas on real processes did too. No flood ran during an upgrade or a recovery. `holders` uses only Go, and allows a dead worker's job six leases and 30 s.
A flood's gateways were seen to hold calls back in only some of the samples, since the clients share their cores. No real machines were used.
