# The final check

The product was checked twice by someone who wrote none of it, on one shared 32-core machine. The second check found two product bugs, both
of liveness, and both were fixed. No run gave a wrong answer. **The on-disk run never passed its ten minutes:** the first lookup by new fields in a large
bag can take over 5 s on busy cores, and that is not fixed.

## The first check

ef3ea7e passed ten minutes with five replicas (2.6 million requests, longest stall 1.9 s), ten with three nodes and 200 MB on disk (2.3 million, 3.4 s),
the hard case (1.3 million, 1.7 s), 27 scenarios, 10,000 simulation seeds and 13 planted bugs.

Its successor b621a95 was reverted. A replica in doubt took a newer membership from a learner but left that learner's log out of its floor, and a
scripted test lost committed data that way. Three runs on it also broke the 5 s bound; see [Stalls over five seconds](long-stalls.md).

## What the second check added

The promises were listed again from the brief and the docs. These had no run under faults:

| Promise | Added | Planted bug |
|---|---|---|
| An acknowledged take never runs again | Workload `drains` | `acknowledged-take-runs-again` |
| A drop shows everywhere, and ends by itself | Workload `drops` | `abandoned-drop-stays` |
| A folder that returns during its replacement gets its place back | Fault `folder-returns` | `returned-folder-stays-replaced` |
| A keep-best that the gateway settles by a shared read counts | Finishes in `contests` with no other far effect | `winning-finish-loses-its-score` |
| Claims from near shards pass no job over for ever | `TestALoneJobOnAFarShardIsNotPassedOverForEver` | |

Two bad disks of five already had `two-disks`, claims from near shards the campaign's gluts, and early offers `wake` and `bags`.

## Commands

```sh
faultcheck --nodes 5 --replicas 5 --python PYTHON --duration 10m                                        # five replicas
faultcheck --nodes 4 --shards 96 --deep 200000 --python PYTHON --duration 10m                           # on disk
faultcheck --nodes 4 --shards 96 --deep 200000 --python PYTHON --faults folder-returns,older-folder,isolate  # catch-up
faultcheck --open-takers 4000 --ops 10000 --workloads bags --faults failovers,thaw-alone --duration 5m  # hard case
faultcheck plant
go test -count=1 -parallel 2 ./internal/faultcheck/scenarios
go test ./internal/sim -run 'TestSimulation$' -seeds 100 -first N                                       # N = 1, 101, ...
```

## Every run

b82e7f3 is the last commit of the product. It differs from 7ba5115 only in how commands reach the catalog.

| Commit | Run | Cores | Seed | Faults | Requests | Longest stall | Result |
|---|---|---:|---:|---:|---:|---:|---|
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

| | 7ba5115 | b82e7f3 |
|---|---|---|
| Scenarios | 28 of 28 passed | 28 of 28 passed |
| Simulation, from seed 1 | 5,400 seeds passed and none failed; 10,000 did not fit | 4,000 passed and none failed |
| Planted bugs | 24 of 26 caught at once, and the other two after the changes below | not repeated |

## Bug: leaders fell behind in applying

Seconds after a node had come back, single shards paused for 2 to 3 s while the rest took 0.1 s, and open probes, which need them all, broke the bound.
I first blamed the shared disk, then the range deletions of `drops`, then handovers. A probe of the disk showed syncs of 2 to 5 ms, and a profile showed nothing hot.

A build that logged every group that lagged showed leaders with everything committed and 30 entries not applied, and all 72 replicas of the node in the apply queue.
Since db1b501 a turn applied only 64 KiB, so followers that were catching up used whole turns, and a leader got one small batch in each round of them. A trial that put
leaders first uncovered a second cause: each entry that needed the disk waited for a turn of its own. 7ba5115 lets the slice grow while the queue stays full, and
queued entries share one fetch. The same logging on 7ba5115 no longer showed that pattern.

## Bug: space commands did not cross a partial partition

A node that was cut off from the catalog's leader alone failed `CreateSpace` after 5 s, and said wrongly that no majority could be reached. The run on
[separate machines](rehearsal.md) met it first, through the new `drops`, and the five-replica run minutes later. Shard commands were relayed through other nodes,
but catalog commands were not. b82e7f3 relays them, and space commands now wait like any other request.

## Not fixed: the first lookup by new fields, and probes on saturated cores

`deep` turns to a new set of fields every 8 s. On b82e7f3, nearly all its lookups over 2 s began just as it did so, and the longest took 5.6 s during a rolling
restart, while other directed requests took 1.6 s at most. They wait for an index or a scan of the whole 200 MB bag, on a node with 128 MiB and cores that are 88% busy.
That time grows with the bag, so no fixed bound can hold for it. The check was not relaxed.

On 7ba5115 such lookups took 8.8 s while a dead node's 72 replicas were rebuilt after a storm. Open probes over 96 shards then took up to 6.6 s too. The check's HTTP
caller moves to another node after 2 s, so it got its answer only after 10.7 s. The ten cores were 93% busy, and this load needs 8.5 of them with no fault. Later runs
with more cores had no such probes, which fits starvation but does not prove it.

## Changes to the check itself

| Change | As strict as before? |
|---|---|
| A history on which Porcupine times out is tried again without some kinds of unknown outcome | Yes. Each such request may never have happened, so a pass without them is a pass. With no pass the run still fails. The two histories that timed out each had 15 or so, mostly from HTTP callers; both now pass in under 0.2 s, and both check out when followed step by step. |
| `acknowledge-before-sync` also counts as caught by `at-most-once` | The check had failed as it should, 4 s in, because a lost take brought its tuple back. The list of symptoms lacked that one. |
| `returned-folder-stays-replaced` runs on three nodes | On five the bug passed unseen, because the replicas were rebuilt on the others. |

The relaxations that the first check reviewed remain: an `out` over several shards may end as unknown when a disk is nearly full, and power cuts spare a majority while a
disk is gone for good. Both are in [the guarantees](../docs/guarantees.md).
