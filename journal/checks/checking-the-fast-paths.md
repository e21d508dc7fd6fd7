# Checking the fast paths

Since release 0.1, a job's path gained many shortcuts: reads in a claim from version-checked copies, Settle and merged finishes, loops that work
ahead, returned jobs first, unlogged renewals, leases that outlast elections, packs, spilled records and hauls. An independent check
read each against the promises, and extended the fault check. **No lost tuple and no wrong read was found.** One claim could end early.

## What reading found

**A claim could end early after a restart.** Checkpoints do not hold a claim's used time, on the argument that a replica which lacks it only
gives the claim more. That is true of that replica. But as leader it also took the log to say nothing, so it answered renewals and returning
workers without an entry. The next leader, if it had not restarted, went on from the old "nearly out", and a renewed lease of 100 s
ended early. A rolling restart makes exactly this order of leaders. Each of the two shortcuts, unlogged renewals and carried-over leases, was right alone.

| Option | For | Against |
|---|---|---|
| Save the used time with the claim | Replicas stay equal | Each noted claim is written again at every checkpoint, and the format changes |
| Log every renewal again | Simple | Gives up the shortcut |
| Load a claim with an *unknown* usage, which is more than any real one (chosen) | The leader's present rules then log the next renewal and the true usage | An entry for each 4,096 loaded claims, once |

No run of the fault check found it. Its leases are 1 or 2 s, of which a new leader's second of grace hides most. A script in `leader` holds it.

**One token's claim gave away another's.** Merged finishes get consecutive secrets. That gives no power that a read-write token lacks in its
space, but it made the security page untrue. A secret for each request had cost 5% of the servers' time ([Settle](../jobs/settle.md)). So only one token's
requests are merged when they claim, and no detached claim is.

**Two tests used `Close` as a worker's death,** and it now releases claims. The product is right. They hand the claim on first, and expect what they did.
Two other changed tests are as strict as before: the simulation's check of reads still demands "no match" for a job loaded in bulk, and the scenario
of leases holds what is now promised.

These were suspected and are sound:

| Suspicion | Why it is not so |
|---|---|
| A bag's version repeats after the bag empties | An empty bag restarts from the shard's count of appends |
| A waiting `rdp` gets the newest match, and the precheck compares with that | Only a search answers a read that does not block |
| A failed checkpoint loses the packs that it wrote off the loop | They return as ordinary changes, behind any newer ones |
| A retry misses its spilled record | A retry has its first stamp, and generations are searched newest first |
| The remembered losing keep-best points into a reused buffer | Parcels with updates are never compressed |
| A named take that is refused for a full disk splits old and new replicas | Release 0.1 obeys that flag for every command |
| A full gateway calls a retried finish refused | It answers `outcome_unknown` |

## What the fault check lacked

| Promise | Added | Planted bug, and time to catch it |
|---|---|---|
| A group that the shard refuses changes nothing | Claims released just before their finish, in batches and among merged finishes. Only gateways had refused any without a fault | `refused-group-counts-under-load`, 3 s |
| A keep-best in a batch is never lost | A best score for each loop | `batch-loses-its-best-score`, 2 s |
| A next job's reads see the finish that claimed it | Chains of `FinishAndClaim`, each with a mark that changes seldom enough to be copied | `next-job-misses-its-own-finish`, 1 s |
| No healthy job is parked | An account of every failed try. With 1,000 tries, no wrong charge had shown | `unstarted-job-costs-a-try`, at the audit |
| A Python job's own call sees its earlier jobs | A tally that is read twice | The wait removed by hand, 9 s |
| A worker does not crash in its library | That had only been logged | |
| Split turns, and sending before a long apply | Small thresholds now reach both | |

"A job that is known to be lost never starts" is not in the fault check. From outside, a late reply looks like a late start, so any sound
check would be empty. Both libraries' tests hold it with scripted cuts.

## Runs

One 32-core machine, half of it for these runs, at load averages of 35 to 110. "Each fault" is every fault once, under all workloads, with Go and Python workers.

| Commit | Run | Requests | Longest stall | Outcome |
|---|---|--:|--:|---|
| 90326de | Each fault, 3 replicas, small thresholds | 846,000 | 3.2 s | Pass |
| 90326de | Each fault, 5 replicas | 841,000 | 2.2 s | Pass |
| 3004353 | Each fault, 3 replicas | 1,256,000 | 2.6 s | Pass |
| 3004353 | Each fault, 5 replicas, small thresholds | 911,000 | 2.9 s | Pass |
| e287b45 | Each fault, small thresholds with split turns | 960,000 | 2.3 s | Pass |
| e287b45 | The same, in a build that takes a beat at any low rate | 531,000 | 1.6 s | Pass |
| 35b2d6c | 4 minutes of random faults on 32 shards | 1,967,000 | 2.3 s | Pass |
| 35b2d6c | The short form's cluster with small thresholds, on 2 cores | 100,000 | 2.4 s | Pass |
| 35b2d6c | 200 fresh simulation seeds, and 60 of an upgrade | | | Pass |
| 6103482 | 130 s of random faults, 5 replicas, small thresholds | 776,000 | 3.0 s | Pass |
| 6103482 | `ahead` and `campaign` as fast as they go, with failovers, restarts and power cuts | 946,000 | 3.1 s | Pass |
| ebba435 | 400 fresh simulation seeds, and 400 with small thresholds | | | Pass |
| ebba435 | `backups`, small thresholds, 20,000 deep tuples | 108,000 | 5.1 s | **Fail**: `live` |
| ebba435 | The same with 2,000 deep tuples | | 3.7 s | Pass |
| ebba435 | The same with 20,000 and the usual thresholds | | 2.5 s | Pass |

In the failed run, a lookup by a field without an index stalled. With small thresholds a search examines 16 tuples in a turn and not 8,192, so that
bag takes 1,250 turns, and each new leader starts again. The run made 39 lookups, against 2,151 with the usual thresholds. That is the test's switch and not
the product, so the manual now bounds `--deep` for it. An earlier run of the same kind, at a load average over 80, also had open probes wait over 5 s. That did not recur, and its cause is not proven.
