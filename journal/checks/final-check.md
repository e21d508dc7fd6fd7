# The final check

[The check of 0.2](#the-check-of-02) and [its last repeat](#the-last-check-of-02) are at the end. The rest of this page is about release 0.1.

That was checked three times, each independently of its writing, on one shared 32-core machine. **Its last commit, f3ea6b2, passed
every run there,** and so did de0fbb2 before it. They include four of ten minutes on disk, which no check before had passed. [Real machines](../speed/real-machines.md) found one more stall in de0fbb2.
The second check found two product bugs and the third one, all of
liveness, and all were fixed. None of these runs gave a wrong answer. One run between the checks did: a deposed leader repeated the tuples of an
acknowledged take ([Indexes](../storage/indexes.md#large-tuples-a-digest-beside-each-block) lists the run), which 9aa6125 fixed.

## The first check

ef3ea7e passed ten minutes with five replicas (2.6 million requests, longest stall 1.9 s), ten with three nodes and 200 MB on disk (2.3 million, 3.4 s),
the hard case (1.3 million, 1.7 s), 27 scenarios, 10,000 simulation seeds and 13 planted bugs.

Its successor b621a95 was reverted. A replica in doubt took a newer membership from a learner but left that learner's log out of its floor, and a
scripted test lost committed data that way. Three runs on it also broke the 5 s bound; see [Stalls over five seconds](long-stalls.md).

## What the second check added

The promises were listed again from the requirements and the docs. These had no run under faults:

| Promise | Added | Planted bug |
|---|---|---|
| An acknowledged take never runs again | Workload `drains` | `acknowledged-take-runs-again` |
| A drop shows everywhere, and ends by itself | Workload `drops` | `abandoned-drop-stays` |
| A folder that returns during its replacement gets its place back | Fault `folder-returns` | `returned-folder-stays-replaced` |
| A keep-best that the gateway settles by a shared read counts | Finishes in `contests` with no other far effect | `winning-finish-loses-its-score` |
| Claims from near shards pass no job over for ever | `TestALoneJobOnAFarShardIsNotPassedOverForEver` | |

Two bad disks of five already had `two-disks`, claims from near shards the campaign's gluts, and early offers `wake` and `bags`.

## What the third check added

| Promise | Added | Planted bug |
|---|---|---|
| A scan that is split sees each staying tuple once | Workload `scans`; a split scan in the audit of `deep` | `scan-parts-overlap`, `scan-parts-leave-a-gap` |
| A drain with four takes in flight can be interrupted and resumed | Workload `exports` | `drain-ends-at-its-first-none` |
| An index built from digests hides nothing | Nothing: `deep` holds it | `digest-omits-a-tuple` |
| `node remove` takes an ID | `replace` uses one | |

I also planted a mark that survives a match, and one whose token is revived. **The check missed both,** in two minutes each of `relay` at ten times the
usual rate under `failovers` and `storm`. For a false "none", the baton must dodge round one and then pass only through shards whose watches are lost.
The tests of `leader` fail at once on either bug, so they hold that promise, and the two are not in the list. The late promotion of a new replica and the
reopening of the log got no planted bug: scripted tests hold them, and the storms and power cuts go through that code.

## Commands

```sh
faultcheck --nodes 5 --replicas 5 --python PYTHON --duration 10m                                        # five replicas
faultcheck --nodes 4 --shards 96 --deep 200000 --python PYTHON --duration 10m                           # on disk
faultcheck --nodes 4 --shards 96 --deep 200000 --python PYTHON --faults folder-returns,older-folder,isolate --duration 3m  # catch-up
faultcheck --open-takers 4000 --ops 10000 --workloads bags --faults failovers,thaw-alone --duration 5m  # hard case
faultcheck plant
go test -count=1 -parallel 2 ./internal/verify/faultcheck/scenarios
go test ./internal/verify/sim -run 'TestSimulation$' -seeds 100 -first N                                       # N = 1, 101, ...
```

## Every run

The newest come first. Those from 9aa6125 on have the third check's workloads. f3ea6b2 differs from de0fbb2 only in which index a bag of large tuples gets,
and there was time for just one on-disk run of it. b82e7f3 differs from 7ba5115 only in how commands reach the catalog.

| Commit | Run | Cores | Seed | Faults | Requests | Longest stall | Result |
|---|---|---:|---:|---:|---:|---:|---|
| f3ea6b2 | On disk | 14 | 1298132740 | 108 | 3,165,822 | 3.6 s | passed |
| f3ea6b2 | Five replicas | 14 | 813878373 | 142 | 3,242,534 | 3.5 s | passed |
| f3ea6b2 | Catch-up | 12 | 4102078648 | 34 | 1,100,912 | 2.4 s | passed |
| f3ea6b2 | Hard case | 9 | 2467605660 | 64 | 1,265,214 | 2.3 s | passed |
| f3ea6b2 | `--deep 100000` with default memory, under `power-all,failovers,rolling-restart` for 2 minutes | 12 | 1688061507 | 26 | 812,404 | 3.8 s | passed |
| de0fbb2 | On disk | 14 | 1827855435 | 119 | 3,248,856 | 2.9 s | passed |
| de0fbb2 | On disk | 14 | 1298132740 | 119 | 3,248,948 | 3.9 s | passed |
| de0fbb2 | On disk | 14 | 2371332014 | 116 | 3,238,972 | 4.4 s | passed |
| de0fbb2 | Five replicas | 14 | 1156346181 | 136 | 3,268,572 | 2.9 s | passed |
| de0fbb2 | Catch-up | 12 | 2627737733 | 30 | 1,027,072 | 2.4 s | passed |
| de0fbb2 | Hard case | 9 | 4052469684 | 67 | 1,274,396 | 2.3 s | passed |
| 9aa6125 | On disk | 14 | 1827855435 | 106 | 3,209,955 | 5.2 s | **failed** after 595 s: both followers needed a snapshot |
| 9aa6125 | On disk | 14 | 1298132740 | 71 | 2,112,744 | 5.5 s | **failed** after 407 s: the same |
| 9aa6125 | On disk, only `older-folder` for 150 s, with added logging and no Python | 14 | 11 | 18 | 810,407 | 2.9 s | passed |
| 9aa6125 | Five replicas | 14 | 3431312813 | 130 | 3,385,406 | 3.5 s | passed |
| 9aa6125 | Hard case | 14 | 1049063145 | 63 | 1,273,991 | 2.3 s | passed |
| 9aa6125 | On disk | 14 | 1298132740 | 7 | 235,765 | 1.3 s | **failed** after 44 s, on a mistake in `exports` itself |
| 9aa6125 | On disk | 14 | 1827855435 | 24 | 626,012 | 2.3 s | stopped after 111 s to mend that; nothing broken, but no audit |
| b82e7f3 | Five replicas | 8 | 4255793484 | 109 | 2,381,770 | 2.9 s | passed |
| b82e7f3 | On disk | 13 | 1827855435 | 33 | 962,746 | 5.6 s | **failed** after 189 s: a first lookup by new fields |
| b82e7f3 | Hard case | 8 | 2845921641 | 63 | 1,208,912 | 2.4 s | passed |
| b82e7f3 | `drops` under `partial --hold 12s` for a minute, which showed the catalog bug | 4 | 1873149415 | 4 | 363 | 2.2 s | passed |
| 7ba5115 | Five replicas | 10 | 1843429701 | 62 | 1,213,020 | 3.6 s | **no conclusion** after 344 s: Porcupine timed out |
| 7ba5115 | Five replicas, with the mended checker | 10 | 1598555007 | 85 | 1,826,091 | 5.3 s | **failed** after 481 s: the catalog bug |
| 7ba5115 | On disk | 10 | 1298132740 | 15 | 423,890 | 10.7 s | **failed** after 108 s: lookups and probes in a replacement |
| 7ba5115 | The same for 4 minutes, with added logging | 10 | 1298132740 | 32 | 986,584 | 4.1 s | passed |
| 7ba5115 | On disk | 14 | 3817221385 | 59 | 1,650,607 | 2.9 s | stopped after 384 s for b82e7f3; nothing broken, but no audit |
| 7ba5115 | Hard case | 8 | 383234934 | 34 | 626,508 | | void: I deleted its nodes' folders by mistake after 165 s |
| 7ba5115 | Hard case | 8 | 3265127362 | 60 | 1,109,217 | 2.6 s | passed |
| adc9665 | Catch-up | 10 | 3741682252 | 12 | 359,386 | 9.2 s | **failed** after 111 s: the apply queue |
| adc9665 | Catch-up | 10 | 3741682252 | 5 | 163,681 | 5.1 s | **failed** after 45 s: the apply queue |
| adc9665 | Catch-up for 45 s, with added logging and no Python | 10 | 3741682252 | 6 | 207,758 | 3.1 s | passed |
| adc9665 | Catch-up for 110 s, with that logging and a trial fix | 10 | 3741682252 | 12 | 427,200 | 4.9 s | passed |
| 6e44116 | On disk, with the new workloads | 10 | 3153108345 | 10 | 260,907 | 5.1 s | **failed** after 76 s: probably the apply queue |
| ddb9b92 | Five replicas for 8 minutes, with the old workloads and no Python | 8 | 1874478003 | 84 | 1,310,267 | 4.0 s | passed |

Three more runs served only to take profiles or to compare, and were cut short. Two short ones tried the new workloads; the first failed on a mistake in `contests` itself.
In the third check, a short run of the new workloads, the short form and 800 simulation seeds passed just before 9aa6125.

| | 7ba5115 | b82e7f3 | de0fbb2 | f3ea6b2 |
|---|---|---|---|---|
| Scenarios | 28 of 28 passed | 28 of 28 passed | 28 of 28 passed | 28 of 28 passed |
| Simulation, from seed 1 | 5,400 seeds passed and none failed; 10,000 did not fit | 4,000 passed and none failed | 10,000 passed and none failed | 10,000 passed and none failed |
| Planted bugs | 24 of 26 caught at once, and the other two after the changes below | not repeated | 30 of 30 caught | the four new ones caught; the rest not repeated |

## Bug: leaders fell behind in applying

Seconds after a node had come back, single shards paused for 2 to 3 s while the rest took 0.1 s, and open probes, which need them all, broke the bound.
I first blamed the shared disk, then the range deletions of `drops`, then handovers. A probe of the disk showed syncs of 2 to 5 ms, and a profile showed nothing hot.

A build that logged every group that lagged showed leaders with everything committed and 30 entries not applied, and all 72 replicas of the node in the apply queue.
Since db1b501 a turn applied only 64 KiB, so followers that were catching up used whole turns, and a leader got one small batch in each round of them. A trial that put
leaders first uncovered a second cause: each entry that needed the disk waited for a turn of its own. 7ba5115 lets the slice grow while the queue stays full, and
queued entries share one fetch. The same logging on 7ba5115 no longer showed that pattern.

## Bug: space commands did not cross a partial partition

A node that was cut off from the catalog's leader alone failed `CreateSpace` after 5 s, and said wrongly that no majority could be reached. The run on
[separate machines](../speed/rehearsal.md) met it first, through the new `drops`, and the five-replica run minutes later. Shard commands were relayed through other nodes,
but catalog commands were not. b82e7f3 relays them, and space commands now wait like any other request.

## Bugs: the first lookup by new fields, and probes on saturated cores

The second check left these two open. `deep` turns to a new set of fields every 8 s. On b82e7f3, nearly all its lookups over 2 s began just as it did so, and the
longest took 5.6 s. Each replica read the whole 200 MB bag to index it, on a heap at its limit. Blocks of large tuples now have
[digests](../storage/indexes.md#large-tuples-a-digest-beside-each-block), and such an index takes 20 to 50 ms.

On 7ba5115, open probes over 96 shards took up to 6.6 s while a dead node's replicas were rebuilt, and an HTTP caller waited 10.7 s. That was put down to
starved cores. The cause was [marks that filled the heap](long-stalls.md#marks-filled-the-heap), and probes of one pattern now share a mark. The check was not
relaxed for either, and neither showed in the third.

## Bug: both followers needed a snapshot

Both on-disk runs of 9aa6125 broke the bound just after `older-folder` as a trap. In one, only the shard of the large bag was silent. In the other, shards came back
one by one. A build that logged each snapshot showed about 160 wanted at once, for both followers of most shards, and sent in the order of asking. The large one
took 2 s there. de0fbb2 [keeps more log, and first sends what restores a majority](long-stalls.md#both-followers-needed-a-snapshot).

## Not fixed

- A shard whose followers both lack its data waits for one copy, however large. [The guarantees](../../docs/reference/guarantees.md#what-is-not-promised) say so.
- The first lookup by new fields still grows with the bag, and takes seconds for a hundred million tuples. They say that too.
- In the logging build, offers of snapshots that were sent just as links healed got no answer, and held all four places until they were sent again 0.5 s later.
- These runs missed a stall that real machines showed on de0fbb2: [lookups on a cold leader](../storage/indexes.md#a-small-bag-of-large-tuples-on-a-cold-leader), with default memory.
  f3ea6b2 is the fix. My one run with such memory came after it, so it does not show that the fix was what helped. Tuples just too small for digests are still read the slow way.
- The margin is thin. The longest stall on de0fbb2 was 4.4 s of the 5 allowed, with 14 cores. The on-disk runs were not repeated on the 10 that the second check mostly had.

## Changes to the check itself

| Change | As strict as before? |
|---|---|
| A history on which Porcupine times out is tried again without some kinds of unknown outcome | Yes. Each such request may never have happened, so a pass without them is a pass. With no pass the run still fails. The two histories that timed out each had 15 or so, mostly from HTTP callers; both now pass in under 0.2 s, and both check out when followed step by step. |
| `acknowledge-before-sync` also counts as caught by `at-most-once` | The check had failed as it should, 4 s in, because a lost take brought its tuple back. The list of symptoms lacked that one. |
| `returned-folder-stays-replaced` runs on three nodes | On five the bug passed unseen, because the replicas were rebuilt on the others. |

The third check read these changes, which others had made:

| Change | As strict as before? |
|---|---|
| Some simulated rounds strike every 100 ms (f81b918) | Yes. No assertion changed, and the three old paces remain. A seed now means another run. |
| The simulated operator empties a restored folder whose node it had removed (519cc09) | Yes. It needs a restored folder, an ID that this operator removed, and that very message. Any other stop still fails, and the cluster must still mend. |
| The simulation's scans are always split (bb2a8cc) | Yes in what it asserts. Whole scans with no split are left to `leader`'s property test, which does both, a scenario and `deep`. |
| The test of a tenant's `node remove` names an address that nobody has (8b4c8f8) | Yes. The command now refuses a living node by itself, so only this way does the server's check of the token get tested. |
| Tests of `status` expect an ID; `FuzzCursor` has the new cursor | Yes. All the old comparisons remain. |

Its own `exports` at first failed when it resumed a drain while a process that the check was starting still shared the file's lock. It now waits for the lock, within the 5 s bound.

The relaxations that the first check reviewed remain: an `out` over several shards may end as unknown when a disk is nearly full, and power cuts spare a majority while a
disk is gone for good. Both are in [the guarantees](../../docs/reference/guarantees.md).

## The check of 0.2

Commit 98a0440 was checked by someone who wrote none of it. **No run gave a wrong answer.**
One planted bug was missed, one extra simulation seed failed, and one run was started wrongly. None of those was a fault of the product, and each is explained below.

```sh
faultcheck --python PYTHON --shards 32 --jobs 3000 --ops 1500 --duration 10m                            # three replicas
faultcheck --python PYTHON --replicas 5 --shards 16 --jobs 2000 --ops 1000 --deep 5000 --small-thresholds --duration 8m
faultcheck --open-takers 4000 --ops 10000 --workloads bags --faults failovers,thaw-alone --duration 2m  # hard case
faultcheck --addr a:7400,b:7400,c:7400 --credentials admin.json --jobs 3000 --ops 2000 --clients 32 \
    --deep 100000 --duration 12m --max-stall 30s                                                        # real machines
go test ./internal/verify/sim -run '^TestSimulation$' -first 7400001 -seeds 600 -timeout 0
faultcheck plant NAME                                                                                   # three at a time
```

| Run | Seed | Faults | Requests | Jobs | Histories | Longest stall | Result |
|---|---:|---:|---:|---:|---:|---:|---|
| Three replicas | 2926322122 | 125, of 44 kinds | 5,116,146 | 2,201,610 | 5,430 | 2.8 s | passed |
| Five replicas, small thresholds | 1322664439 | 115, of 45 kinds | 2,926,864 | 1,236,499 | 3,347 | 2.8 s | passed |
| Hard case | 2719885891 | 2 | 55,306 | | | 1.0 s | **failed** after 5 s: a hang-up from my shell |
| Hard case, detached from the shell | 2719885891 | 25 | 520,874 | | | 3.0 s | passed |
| Real machines | | 22 | 7,282,574 | 2,967,444 | 8,705 | 16.6 s, in a 15 s outage | passed |

The first two runs shared one 32-core machine with other tests, at load averages up to 65 or so. All 600 simulation seeds passed.
All 91 planted bugs were run, and 90 were caught at once.

In the failed run, a frozen node died of SIGHUP just as the shell that had started the check exited. A stopped `sleep` that was started in the same way
died of it too, while a running one lived. So that was not the product.

### Stalls on real machines

Three 4-core servers ran a fresh cluster of 64 shards with TLS, and an 8-core machine ran the check, without Python workers. The run took 4.4 core-hours.
A power loss dropped unsynced writes and wiped `--memory-dir`.

**None of the 17 faults that left a majority stalled a request for 5 s.** They were two power losses and two pauses of one server, for 12 to 22 s,
three partitions both ways and three one way, for 15 to 20 s, delay, packet loss and both on one server, three restarts in turn, and one emptied folder, which was rebuilt in 3 s.
Each of the other five had one stall. The log names a stall once a second, so the last column is an upper bound.

| Fault | Lasted | Last logged stall | Ended after the heal or restart, within |
|---|--:|--:|--:|
| Power loss on all | 8 s | 9.2 s | 2.3 s |
| Pause of all | 10 s | 10.2 s | 1.2 s |
| Each server cut off from both others | 15 s | 16.1 s | 2.2 s |
| Power loss on all | 5 s | 6.1 s | 3.1 s |
| SIGKILL of all | 4 s | 8.1 s | 4.9 s |

The last is close to the bound. By the record of requests, answers came again 0.8 s after the restart, but the waiting finishes of one space took 2.8 s,
and those of the other 4.1 s. Release 0.1 took at most 3.3 s after that fault, on five servers. The nodes logged nothing.

The fault check restarts killed nodes at once, so it never showed this. With 4 s between, `--nodes 3 --jobs 2000 --deep 50000` and 1 GiB, two runs on one machine stalled for 4.7 and 4.0 s.
A build that logged each leadership showed that **the time goes into applying the log again.** Nodes had opened their logs and elected leaders after 1.1 s. Most shards served
within another 1.6 s, and one after 2.7 s, with 4,200 entries since its checkpoint. That fits finishes of different spaces ending at different times, though the real run cannot be checked.
Elections were my first suspect, but 120 simulated restarts needed at most 0.16 s for them. Clients pause for up to 2 s between tries, which runs side by side with the rest.

It is not mended. Checkpoints are up to 15 s apart, and more frequent ones cost a busy node throughput. A smaller `--log-size` makes that trade.

### A planted bug was missed

`version-raised-past-an-old-member` relied on `sim.TestAnUpgradeUnderFaults`. Of that test's first 100 seeds, 30 catch it, but none of the ten that run by default.
Four scripted tests of `cluster` fail on it, so the promise was held. The bug now names one of them, `TestTheVersionRisesOnlyOnceEveryMemberSupportsIt`, and is caught.
That test gained only a message.

### Seed 79 of the simulated upgrade fails

With no bug planted, 99 of those 100 seeds pass. In the other, a node moves, an empty one starts at its old address, and that machine is lost before it has joined.
The fault "machine lost" then sends a bare removal by address, without the checks of `node remove`. The catalog still lists the moved node there, and removes it in good order.
The simulation does not expect that node to stop, and fails. **This is not mended:** the fault should name the lost node by its ID. To replay it:

```sh
go test ./internal/verify/sim -run '^TestAnUpgradeUnderFaults$/^79$' -upgrades 100
```

By reading, `node remove OLD-ADDRESS` has a like gap, which was not reproduced. While a status has a node's new address and the catalog its old one,
`Operator.find` takes the node to be down, so it is removed although it runs and is not drained. Its replicas still move first.

### What the check does not hold

The promises were listed again from the requirements and [the guarantees](../../docs/reference/guarantees.md). The five main ones are held under faults, and every test that
[the table of promises](../../docs/internals/promises.md) names exists. A search of the tests found nothing aimed at the first four of these:

| Promise | What there is |
|---|---|
| A vanished machine's connections end in about 10 s | Socket options. The proxies keep connections alive, and no run here cut off the workers' machine |
| A change of a token runs once | Tests of the same mechanism for `space create` |
| An `inp` gets the next match ahead of blocked takers | The check of linearizability, which does not judge that order |
| A returned job goes to the back past the limits on signatures, runs and bags | Small thresholds reach the limit on runs, but assert no order |
| Order, leases across elections and restarts, and upgrades | Scripted tests and the simulation, but not the fault check |
| All of them at 6,000 workers and 200,000 operations a second | These runs made about 10,000 requests a second or fewer |

The gaps that [its manual](../../docs/internals/fault-check.md#what-the-fault-check-does-not-cover) lists remain.

## The last check of 0.2

The product's code of 60a56a2 was checked by someone who wrote none of it, on 26 cores of a shared machine. **No run gave a wrong answer.
Five replicas on 64 shards broke the 5 s bound in four of the five runs that lasted over 75 s, and that is not mended.** The fifth had twice the memory.

```sh
faultcheck --faults greedy-clients,failovers,kill --seed 2860489692 --duration 35s                       # greedy
faultcheck --python PYTHON --duration 10m                                                                # default, seed 1731192804
faultcheck --python PYTHON --replicas 5 --small-thresholds --deep 5000 --duration 8m --seed 19649732     # five
```

| Run | Beside it | Faults | Requests | Longest stall | Result |
|---|---|--:|--:|--:|---|
| Greedy | Two compilations | 8 | 233,393 | 3.7 s | passed |
| Default | The next run, then a whole `make test`, the simulation and scripted cases | 102, of 45 kinds | 2,327,982 | 3.9 s | passed |
| Five | The default run and that `make test`; load average 100 | 14 | 314,042 | 6.2 s | **failed** `live` after 86 s: an open `wait`, a `top` |
| Five, to see whether that load was the cause | A build on three cores; a third of the machine idle | 17 | 519,278 | 11.4 s | **failed** `live` after 125 s: an open `count`, a `top` |
| Five, built without the gateways' shares and the turn's budget | Planted bugs on six cores | 16 | 480,724 | 7.3 s | **failed** `live` after 108 s: an open `wait`, a `top` |
| Five, with the usual thresholds | Those, and the run on 16 shards | 17 | 469,736 | 9.0 s | **failed** `live` after 118 s: open counts over HTTP |
| The same for 75 s, to take profiles | The run on 16 shards | 12 | 331,968 | 2.7 s | passed |
| Five for 4 minutes, with `--shards 16 --jobs 2000 --ops 1000` | The two runs above, then the next | 52, of 46 kinds | 1,435,258 | 3.8 s | passed |
| Five for 4 minutes, with `--memory=256MiB` | The run on 16 shards, then planted bugs on 12 cores | 44, of 44 kinds | 1,166,076 | 4.7 s | passed |

The last five runs were made to find the cause. None of them stands in for the failed run.

| Other runs | Result |
|---|---|
| The simulation: 600 seeds from 9300001, 300 with small thresholds from 9310001, and `-upgrades 100` | All passed |
| 42 scripted cases of earlier lost data, silent errors and stops | All passed |
| 32 HTTP writers of 4 MB on nodes of 128 MiB | A peak of 147 MiB, and no election |
| `cancel` of an open pattern over 3 million IDs | 96,000 a second |
| `bench/greedy`, on a calm machine with the nodes on 12 cores | No election. The p99 was at most 20 ms beside every load but `drains`, which had **72 ms** against the target of 25 |
| Planted bugs | All 146 compiled and were caught at the first try. Five of them showed as `live` on a busy machine, which a stall alone could also cause |

### Five replicas on 128 MiB

The check gives its nodes `--memory=128MiB`, of which Go gets 80. With five replicas on five nodes, each node holds all 64 shards. In every failed run, the median `out` went from 0.02 to 0.04 s
at first to 0.05 to 0.12 s after a minute. The late requests were those that need many turns or round trips in a row.

Over 5 s of the profiled run, one node's heap was at Go's limit. **It collected 52 times a second, the collector took 48% of its processor time, and its turns took 15 ms.** Two other nodes collected about 20 times a second, with turns of 0.5 ms.
With 256 MiB, the same seed passed. That is one profile and one pass with a thin margin, so the cause is likely and not proved. What fills the heap is not known, because the heap's profile samples only every 8 MiB.
Release 0.1 was not run in this shape, and the earlier check of 0.2 had five replicas on 16 shards.

The check's HTTP callers start a count again after 2 s, so a count that needs a little more than that never ends for them. Open counts through the library took about 2 s in that run.

Three guesses were wrong: other load on the machine, the new [shares and budget](../requests/shares.md), and the small pages of small thresholds. Each was taken away in one run above, which still failed.

### What was added

The promises were listed again from the requirements and the docs. Every test that [the table](../../docs/internals/promises.md) names exists. These had no test on real processes, and now have scenarios with a power cut.
Each scenario failed when the product was broken by hand in the way named.

| Promise | Broken by hand |
|---|---|
| Delays and the ages of claims go on while the cluster is down | A new leader ignores the calendar; every age is 0 |
| Failed and taken-back jobs go first, and released ones last, with their tries | Returned jobs are not listed |
| A move keeps a job's tries, and leaves claimed, delayed and parked jobs | A move drops notes |

The fault check itself still lacks these, besides [the gaps in its manual](../../docs/internals/fault-check.md#what-the-fault-check-does-not-cover):

| Promise | What there is |
|---|---|
| A vanished machine's connections end in about 10 s | Socket options |
| Returned jobs go to the back past the limits on signatures, runs and bags | Nothing that asserts the order |
| Urgent jobs reach a keyed space's workers in about 0.2 s; back-off; three free interruptions | The simulation and scripted tests |
| Priority order for open and keyed takes on one shard | The leader's model and the simulation |
| Python's `set` and `held` | Its own tests, with no faults |
| Small requests pass bulk work; memory stays within `--memory` | `bench/greedy` and scripted tests of the queues. No planted bug shows that `no-election-by-load` can fail |

### Changes to tests

| Change | As strict as before? |
|---|---|
| The simulated operator removes a destroyed copy that had become a member (c5922eb) | Yes. No assertion changed, and a node with a sound disk still may not give up its identity. |
| `TestPagesWaitForTheirPaceBeforeTheyAreMade` (731c42c) | Stricter. The old test allowed 64 pages to be held, and this one none. It fails when the pace is taken out. |
| One more entry in the set-up of the succession tests (424028f) | Yes. No assertion changed, and its planted bug is caught. |
| The dashboard's count of waiters (6e0c270), and `delayed: 0` in a fixture (80ea09b) | Stricter, and the same. The first now demands 15 exactly, and "15 or more" after a kill. |
| No conclusion from an abandoned run, and a planted bug under a lighter load (c937fc9) | Yes. A run that is abandoned fails anyway. |
| A move or `cancel` gets 250 ms for each tuple | **Loose:** a move of 600 tuples could stall for 150 s unseen. Each batch of a move over HTTP is now owed within 5 s, in all the runs above. The library's moves and `cancel` keep the loose bound. |
| `ladders` only logs a lone take that is out of order | **Looser** than exact order, but the guarantees allow it for matches that are set aside. No run above logged one. |

`TestFiles/signals_to_a_take` failed when the tests ran under `nohup`. Its child inherited the ignored SIGHUP, which a take rightly goes on ignoring. The old test fails under `nohup`,
and the new one passes there with the same assertions.

## One fix after the checks

CI then failed once in `TestWork/no_survivors`: a job's grandchildren outlived a killed `shardline work`, while the session's leader had died. That fits a worker that is killed
after its program has started and before it has told its guard. The guard now hears of each start beforehand, and finds such a session by a label in its environment.
The failing test is unchanged. The fix touches only `tools/worker`, and the long fault checks were not repeated after it. On macOS the gap remains.

## The check of 0.3

All ran on one 32-core machine, beside each other. The last change of the product is ee7febb, and runs are of that code unless they name another commit.

| Check | Result |
|---|---|
| The fault check for 30 minutes, seed 1966427446, on e862f8a and ten cores | **Failed after 556 s.** During a drain, one `top` of the deep bag took 5.75 s. Nothing was wrong or lost |
| The same seed on 18 cores | Passed: 8.5 million requests under 300 faults, and a longest stall of 3.9 s |
| The independent checker, unchanged and strict, on ec4db9b | **Failed,** with 207 of 2.8 million requests. 205 were `outcome_unknown` for an `out` beside an empty or drop, and two were `scan_lost` beside a move. The manual gives both answers, which the checker predates |
| Its tester's mended copy: its usual three clusters, five replicas with TLS, and gateways | Passed: 5.1 million requests under 151 faults, and a longest stall of 4.9 s |
| That tester's own abandoned takes, timed-out names and listings, on ec4db9b | No wrong answer in 1.1 million requests. Eleven tuples went with unnamed HTTP takes whose connections broke, as the manual allows. Five reports were the harness's own. Its full disks caused no refusal, and so showed nothing |
| 2,000 fresh seeds of the simulation | **One failed,** which is [bug 496](../bugs/496-node-joins-during-a-removal.md) |
| Rolling upgrades from 0.1 and 0.2 under load from old and new clients, and restores of all three releases' backups | Exact |
| 6,000 workers on 100 nodes and 200 shards for 45 s, once with the busiest leader killed and once with it frozen | Every job counted once, no claim was lost, and the longest stall was 0.7 s |
| The cases of the known bugs of 0.2, partly on e862f8a | 294 of 296 passed. The two others, of bugs 11 and 83, are themselves wrong. One expects a repair with no command, and the other takes the first few bytes of about 150 answers for all of them |
| `make test` on two cores, without root and with Python 3.10, on 1284eb5 | It took 49 minutes. One test failed, which expected an error's text from pandas 3, and was mended |

**The first fault check's stall was not traced.** That cluster was saturated, with a mean `out` of 0.1 to 0.2 s, and a new leader must index a deep bag before it answers. The second run had the same seed and more cores,
and no fix for it. So it shows that the bound needs spare cores, and bug 171 now says so. The short form also broke the bound once, by 0.1 s, with eleven nodes on five shared cores.

**The mended checker** accepts that `outcome_unknown` only if the tuple is gone afterwards, and `scan_lost` only beside a move of its matches. It also keeps gateways together in a ring.
One ring had put a gateway on each side of a node, so that some shards had no two replicas in contact, and 332 requests rightly waited for its end. Someone else read those changes.
