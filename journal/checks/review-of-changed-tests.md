# Review of the changed tests

A fault test may be replaced only by one as strict. A reviewer who wrote none of the changes read every test, case, model, planted bug and checker that was changed or deleted after commit 3ec6cbbd.
Tests that only gained assertions, or followed a renaming, are left out here.

## Weaker, and made strict again

| Test | What was lost | Now |
|---|---|---|
| The simulation's longest gathering | Batches that follow job lengths need more than 40 ms. But a flat 875 ms, and 5 s behind a request, let a loop of short jobs wait twenty times as long as the manual allows. | The limit follows that loop's longest job and slowest reply. |
| "The worker dies before the old gateway sees that end", in the simulation | It ran only for workers that do not number their connections. | It runs for both. With numbers, the claim must end a lease sooner. |
| `gateway.FuzzRequest` | It moved to cluster version 4, so nothing fuzzed the opening of blocks for version 3. | It has both. 1.3 million inputs found nothing. |
| `wide_update.pml` | `NO_EPOCH` and `SIDE_BY_SIDE` were dropped, although the design still has both rules. | Both are back, and fail. |
| `faultcheck.TestShortForm` | Its one cluster of five replicas was given wide bags, and so lost its checks of order, exact counts and an update's oldest match. | That cluster is as it was, and the wide bags have a fourth. This was read, and not run. |

## Weaker, and left so

| Test | What was lost |
|---|---|
| The case of bug 242 | It shows only what the proof covers, which is not all of the bug. See below. |
| `gateway.TestALargeClustersGatewayGathers…` | Loops leave the favourite under 32 jobs, and no longer under a quarter of the fullest shard. That follows the new chooser. It is no fault test, and no measurement on a large cluster supports either rule. |

## Rightly changed

| Test | Why |
|---|---|
| Python's `test_a_node_that_slows_down_is_kept` | No client can keep a node through 6 s of silence and also leave a frozen one within 5 s. A new test keeps such a node after two others were as slow. |
| The flood of bug 557 | It has the same callers, deadlines and checks, and sends more. The old library passes the old flood with stack shrinking off, which shows that the test itself stalled. |
| The simulation's lease after a new leader: 2 to 9 leases, from 4 to 12 | Four leases have passed by then, so the lower bound is the promised six. The upper one is tighter, and version 3 keeps the old ones. |
| `leader.TestOnlyTheEndOfTheLatestConnection…` | Its claims set their lease, since a default one is now spared. `sparing_test.go` has those. |
| `leases.pml` | "Never early" lost its exception. "Never late" allows six leases in place of one for a worker without numbers whose latest connection is unsure. That is the price of fixing bug 558. |
| `wide_update.pml`'s `LIKE_SHIPMENT` and `ONE_PASS` | The first broke a rule that the design no longer has. The second holds on two shards, since one part needs no second round, and fails on three. |
| The waiters in `TestABrokenWorkerLeaves…`, the table of depths, and the launcher's `drained` | A loop's slots share one claim, and a notice has its own ending. |
| Order, counts and oldest matches in the simulation, the fault check and the checker | They are relaxed only for wide bags, as the guarantees say. |
| `sim.TestARecoveryLosesOnlyWhatItLists` | A result may be lost with its job's shard only if its wide bag had a part there, since it is then stored there. Narrow runs are unchanged. |
| Two tests of `link` in which new calls passed old ones | Their rule was deleted. |

## As strict or stricter

| Test | Check |
|---|---|
| `cluster.TestMemberThatJoinsLaterRefusesTheOldCopy` | It fails if a node ignores the starts that its group passes on. |
| The model test of bug 513 | It is again what it was before long jobs were exempted. It holds for its three seeds, but by its author's count for only 56 of 60. |
| The simulation's overload | Floods pile up, and `overloaded` is accepted only then. |
| Bugs that were planted anew | The six that were run are caught: the gathering, any connection's end, a refused group, an unneeded shard, urgent jobs, and `top`. The others were only read. |
| The deleted cases of 93, 242, 415 and 551 | All four pass on real processes. So does the command of 558's case. That of 580 was not run. |

## Bug 93

The new case fails, its control passes, and it is story 2 of [the argument](../open/93-clones.md). Story 1 has the same reboots and the same `node vouch`, and only one disk goes back in it.

The extension holds where the rehearsal left a node out, and where most of the disks that meet are clones. It does not hold for two other ways that it lists.

- **All three machines were cloned while running, with their memory.** The clone has seen both others acknowledge entries that the originals lack. The matching story has two disks that went back, which no promise covers, so a program may refuse.
  It would have to save the index that all voters have. That option was rejected for its cost, which is a choice and no proof.
- **One history has had over 64 elections more.** A longer record would tell, as the row itself says.

## Bug 242

The new case fails and its control passes. It stores 810 of 1,200 MiB, and the proof starts at 800.
But the repair fails from about 220 MiB, where a fix could exist, and no case shows that range by default. So the bug is only partly proved unfixable, as [its file](../open/242-no-room-for-a-kept-snapshot.md) says.

## Bug 557

It was closed on one passing run. [Its file](../bugs/557-one-client-stalls-in-an-overload.md) lists two ways, found by reading, in which a client may still pass the bound of 5 s. They have no case, and no row among the known issues.

## Where features meet

Reading found no loss or wrong answer in column blocks, partial snapshots, merged settles, kept parameters, spared claims, `Respan`, or moves between spaces that place numbers differently. None of them was run under faults for this review.

It found one bug. The Go library could not read the first tuple of an `out` that began with a column block, so all such outs shared one hint, whatever their bag or space.
An `out` of a narrow bag then went first to a shard of a wide one, and waited if that was down. Its reply also took the wide bag's hint away. `session.TestAnOutOfColumnsFollowsOnlyItsOwnBagsHint` fails without the fix.

## An update that came during a round

`Resolve` now also runs such an update, if the home has its match. That is safe: it never creates a tuple, it comes after all of the round's own updates, and it waits behind an earlier one of its message.
So it does what it would do on arriving just after that entry. `wide_update.pml` now has this step. It reaches no new state on two shards or three, and each broken variant still fails. The model has no messages, so their order was only read.

A round's probes also log no marks on their first try. That can only cost a second try, since a new leader cannot confirm a watch that has no mark.

## Tests that changed after 769e7f42

This covers every changed or deleted test, case and planted bug, and compares the lists of their names. Two were weaker.

| Change | Verdict |
|---|---|
| 910a501d wrote a new `cluster/rejoin_test.go` over the old one | **Weaker.** That deleted the only tests of bugs 550 and 552. They are back in `readmission_test.go`, and pass. |
| `TestLargeWritesOverHTTPKeepASmallNodeNearItsMemory` left `make test` | **Weaker.** Its case is long and expected to fail, so a return to 280 MiB would have passed. It runs again, with the README's 192 MiB. Only the case has the old 160, until bug 670 is fixed. |
| Python's proxy drops advice, and two tests of working ahead compare with the jobs that had started | As strict about what starts after a cut or a take, and the cut is now real. They no longer check the order before it, which nothing promises. |
| `TestMovedJobsCountAmongTheRemovedOfTheirBag` has its own cluster | The assertions are the same. It has one node now. |
| Bug 242's case stores 400 MiB for 810, and `smallDisk` counts kept files | The case is nearer to the product's limit, and would pass after a smaller fix. The mock is stricter. |
| `sim.TestQuotas` clears a flood before it compares sizes | As strict. Its account lacked those tuples, the flood is still audited, and the size must still be exact. Both its planted bugs are caught. |
| The watch feed writes one bag at a time, and keeps a priority for a while | As strict, since an `out` of two bags is not atomic. Rival moves are rarer. Both planted bugs on moves are caught. |
| The test of a watch after a recovery follows empty pages | As strict. A tuple or a time-out still fails it. |
| `TestTopIsExact…` lost its precondition | It cannot pass idly if the write comes first, but could if a `top` came to end in one step. Its planted bug would then show that, and is caught now. |
| `sim/fanin.go` cancels the member that it handed back | As strict. The first draft could end another member than it meant. Both planted bugs are caught. |
| The simulation's mixed numbers have five fields | As strict. Other workloads took the shorter tuples. Its planted bug is caught. It widens only bags of floats, and so cannot see bug 761. |
| Six cases of `TestNoSilentWrongAnswers` went with the merger | They drove its notices, which are gone. The new cases and the simulation check the same results, but for bug 761. |
| `TestOldDisksOfOneHistoryAreNoFork` counts the landmarks of a message | As strict. The bound has moved there, and `TestEarlierLandmarksAreBounded` has the other. |
| `TestWork` expects 8 failed tries for 9, `brokenFile` uses an empty folder, and `TestTheDepthDoesNotDrift` settles at 980 for 220 | They follow changed behaviour, and are as exact. |
| `TestOnlyTheLogGivesUpATake…` expects the cancel before there is room | Stricter. |
| `test_a_table_on_a_full_disk…` is gone | A table needs no file now, which its successor checks. |

The other changes add checks or follow renamings.
