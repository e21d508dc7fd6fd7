# An independent record of saves and second copies

A tester who wrote none of the product extended the [second checker](../../internal/verify/checker/README.md) from the brief and the manual. The product's source was read only to explain a failure.

## The promises

[The record of 0.5](record-of-release-05.md#what-no-record-covers) says which older promises the checker holds, and which it does not. They include the brief's five, and all ran again here. These are new since 5bef92fe. Each check that is named has a forgery, and all were caught.

| Promise | Workload or fault | Reported as |
|---|---|---|
| A run gets the whole bytes of a state that its own job has saved | `saves`, `copies` | `whole-state` |
| That state is the last confirmed one, or a later one | The same | `no-step-back`, `one-history` |
| A lost run cannot save, and beside a copy only one run can | The same | `one-history`, `late-save-refused` |
| The newest state is sent before a release or failure | `saves`, for Go's claims | `one-history` |
| Values stay with the save that came after them, and those of a run that never saved them never appear | `saves`, `copies`, in Go | `values-kept`, `values-of-lost-runs` |
| A job counts once, and is counted once while it has two claims | The same | `counts-once`, `counted-as-one` |
| A hung run holds up no end, and is stopped | `copies` | `live`, `loser-is-stopped` |
| A save follows its job through releases, failures, lapsed leases, take-backs, delays, parking, requeues, moves and a drop of the space that it has left | `resumes` | `save-follows-job` |
| A finish, a cancel and a requeue afresh delete it. So does the failure that leaves one try, once | `resumes` | `save-follows-job` |
| Over HTTP, a repeated or late serial changes nothing | `resumes` | `save-follows-job` |
| A death after a save costs no try, and a save takes back earlier deaths | `resumes` | `tries` |
| A job with a save cannot be taken, and one without can | `resumes` | `take-spares-save` |
| HTTP's `cancel` needs an ID, and its repeat spares later jobs | `resumes` | `cancel-needs-id`, `cancel-runs-once` |
| The bill adds up, stays within the workers' lives and its estimates, and says when it is partial | `saves`, `copies` | `bill-adds-up`, `bill-is-bounded`, `bill-is-partial` |
| `node replicas` works during a campaign, and the new number outlives its largest minority of disks | `vary-replicas` | The older checks |
| Four of five replicas serve 30 s after all have rebooted | `four-return` | `live` |
| A save that a full disk refuses leaves the last one whole | `saves` and `copies` with `-disks` | `whole-state`, `one-history` |

Quotas and admission have no new checks. The older `mix`, `saga` and `ferry` run against the new code.

**The main check needs no clock.** A frozen worker may start a run whose claim it has lost, so "resumes from the last save" cannot be judged by a run's start. But every state names its run, and every run its starting state. All states that were confirmed or resumed from must then lie on one line of descent, which without copies must lead to the run that counts.

**No record covers** these:

- what a copy's failure costs, when a job is copied, and where, since no client is told which run is the copy;
- states that are folders, written in place, refused for a quota, in a backup, or deleted by an update, a cap or an empty; that a deleted state frees its room;
- a cloud's notice, `--notice-signal` and `--exit-when-unreachable`;
- the bill's causes, a quota's thresholds, and replicas that leave a filling disk;
- power cuts that drop unsynced writes. `four-return` only kills the nodes and wipes their memory folders.

## What the runs found

**2480, a wrong error, is fixed.** An HTTP save of several pieces whose claim ended during the upload got `no_value`, with a message that blamed a recovery. It now gets `claim_lost`. `TestASaveWhoseClaimEndsDuringItsUploadSaysSo` failed before the fix.

Two waits are within the manual, but may surprise:

- A node whose log was damaged, and which is ready again, finds the same bad bytes if it restarts within seconds. It then counts as damaged, so four of five did not return. In an experiment on three idle nodes, a restart after 5 s found them again, and one 20 s later did not. Nothing in the nodes' logs says what the four wait for.
- With a tenth of the runs hanging, hung jobs of half a second waited up to 23 s for their copies. The likely cause is that earlier hangs count among the bag's lengths. That was not traced.

With only nodes' short faults and workers' deaths, the bill's paid time was 98 to 99.5% of the workers' lives. With a blackout and a reboot among the faults it was 84 to 92%, and the manual says that time which no node hears of is missing.

## The checker's own mistakes

| Bug | Change | What it still holds |
|--:|---|---|
| 1670 | The client that is pinned to a damaged node is owed nothing from when that node's log tells of damage until it is ready. | Every other client, and that one for the rest of the time. A forged timeline tests this, and no run has needed it yet. |
| 1671 | An `out` that overlaps an empty or drop may end as unknown without a fault, as the guarantees say. | Its tuple must be gone, and an `out` that began afterwards may not end so. One forgery, which tested the old rule, is gone. |
| 1672 | An upgrade waits for the highest version that a node supports. A `wait` that a node of 0.5 refuses is repeated. | |

These changes, and the two marked below, allow more than before. **Nobody but their author has checked them.**

## The runs

All had Python callers. The first nine ran on four cores of a busy machine, and the last on eight cores of its own, beside other work on the same disk. The commit is the product's.

| Commit | Seed | Run | Outcome |
|---|--:|---|---|
| 1d75f9a8 | 1 | The new workloads, 3 nodes, 4 faults | **Failed,** 4 times. The model kept a job's tries through a move to another space, which the manual does not promise. |
| fe258b68 | 2 | The same, 5 nodes, 7 faults | **Failed** `live` 10 times, for 13 s: `four-return` came 3 s after `damage`. Four are now owed answers only if none reports damage (allows more). |
| fe258b68 | 2 | `four-return` alone, wide, with TLS | No violation, and service 30.8 s after the cut. **Three forgeries were missed,** since two checks left out wide bags. They no longer do. |
| c6562f94 | 3 | The new workloads and `drop`, 17 faults | **Failed,** 3 times. One was 2480. In one, a job did not start over a second time, as the manual has since said (allows more). In one, the checker's worker gave up connecting during a blackout. |
| 594d61f7 | 4 | `saves` and `copies` on filling disks, 7 faults | **Failed,** 4 times. The checker's Python worker did not catch the documented `DiskFull`. |
| 304be804 | 5 | An upgrade from 0.5, 10 faults | **Failed,** 565 times. Nodes of 0.5 refuse today's `wait`, as the changelog says, and the checker went on as if the campaign were done. All three `wait-not-early` followed such a refusal. |
| 304be804 | 6 | The basic workloads at half rate, 9 faults | Passed: 100,379 requests. |
| fccee852 | 5 | That upgrade, with the mended checker | Passed: 140,226 requests. |
| fccee852 | 7 | The long form's workloads at half rate, 8 faults | Passed: 85,725 requests. |
| bb20419a | 8 | `saves` and `resumes`, with refused takes, 9 faults | Passed: 13,581 requests. |

## The last runs

All ran on eight cores and with Python, and none was repeated. The first four are at dbf3ec83. Four commits then changed the product: a5eed732 (stages), 9f9e2b00 (drains and buckets), and f619c627 and d9da81b4 (Python's copying). Only the last run has those.

| Check | Seed | Outcome |
|---|--:|---|
| The second checker's plan, with `-duration 80s` | 2 | **Passed:** 1,698,404 requests under 38 faults, and all 153 forgeries caught. The longest stall with a majority was 4.48 s. So short a run reaches only 20 of the 41 kinds of fault, and `four-return` only on three nodes, where it does nothing. |
| The fault check with default settings | 1151068817 | **Failed** `live` after 98 s, in its 17th fault. See below. Its final audit found no loss or wrong answer in 332,698 requests. |
| The same, with the 32 faults that it had not reached, and the same limits | 1151068817 | Passed: 934,570 requests, with a longest stall of 3.4 s. The cores were 84% busy. `two-disks` was left out, since it needs five replicas. |
| The plan's fifth set of workloads, on five replicas with TLS, under 21 named faults that include `four-return` | 9 | Passed: 503,824 requests, with a longest stall of 1.98 s with a majority, and all 56 forgeries caught. |
| That set with `steer`, `model` and `files`, on three replicas, under 8 faults, at 193c43fd | 10 | Passed: 333,762 requests, with a longest stall of 1.48 s with a majority, and all 101 forgeries caught. |

**The failure.** `vary-replicas` began two seconds after `power-all`. During it, two `top`s of the deep bag took 6.4 and 5.5 s, and a scan 6.5 s. All were answered. Scans and moves had taken about 4 s already before the change began, and the campaign ran at under half its rate. That fits the open bug 171, which has its case and known issue. It was not traced, and the cores' load was not measured in that run.

## A review of the tests of bug 2462

Since 55316180, a job with a save cannot be taken, and three tests changed with that rule. Each still checks that removing a job deletes its save, now by `cancel`. The simulation accepts both a refusal and a take, whether or not the job has a save. `TestAJobWithASaveIsNeverTaken` holds one direction, and `resumes` holds both.
