# Checks of the tests that changed for 0.5

A test may be replaced only by one as strict. A reviewer who wrote none of these edits compared each with release 0.4. Other changed tests were not read. [An earlier review](review-of-changed-tests.md) covers 0.4 itself.

| Edit | Verdict |
|---|---|
| The case of bug 387 gives `--ahead=8` | Stricter. It showed the bug in three runs of three, and the old form in none. Its control passed all three. |
| `test_a_loop_repeats_every_request_whose_error_will_pass` expects a count in place of a scan | **Weaker, and mended.** A loop still scans a bag of twins that is not empty, and nothing refused that scan. The test now has both forms. |
| `TestASlowListingOfClaimsEndsItsPageWithACursor` gives each shard a claim | **Weaker, and mended.** Empty shards take a new path, whose time limit had no test. `TestASlowListingOfNoClaimsEndsItsPageWithACursor` fails without that limit. |
| `TestAConstantFirstCellDoesNotMakeNumbersText` lost its file without a header | **Weaker, and mended as far as the new rule allows.** That file is now [refused on purpose](../bugs/1243-export-of-text-loads-as-ints-under-as.md). It is back, with its refusal and with the `--types` that give the old rows. |
| The scripted shard in `probe_test.go` no longer confirms "none" while it has a match | As strict. The test still fails if round two uses a token that came during it. |
| `TestANamedOpenMoveTriesTheDigestOfTheLastRelease` answers all turns at once | As strict. It expects as many turns, and the same digests. |
| `hangup_test.go` books its room by token | As strict or stricter. The room has the same size, all its accounts must end empty, and the large body must pass beside another booking. |
| `TestAMemberThatMovesToAnotherSpaceHasEnded` and `TestAnUpdateDoesNotWaitForAShipment` | Rightly replaced, since both asserted a rule that a fix reversed. A test of version 4 keeps the second. |

The last three rows were judged by reading.

## Three older cases

These cases are not in this repository. The same reviewer edited copies as an earlier tester had described, and ran each once.

| Case | Edit | Outcome |
|---|---|---|
| `work_ends`, of bug 499 | The job must be handled in the fourth scene and no other. It must then be gone, with one result. | It passes, and fails on 0.3, which has the bug. |
| `catalog_majority_lost`, of bug 11 | The shard's count must go on after the recovery. | It passes. It only gained an assertion. |
| `going_back_spoils_flags`, of bug 15 | A node of 0.1 goes to 0.3 and back with a new flag, and then all start on this release. | It passes. With the fix taken out, only the new scene fails. |

## The 62 tuples of `trip`

A [stalled run](../open/641-wide-updates-stall.md) of the second checker reported them as lost. `trip` stopped collecting after 40 s, even if its takes were still finding tuples.

In an experiment, all three nodes were twice frozen for 42 s, and `trip` went on until a take found nothing. Judged without the takes that began after 40 s, the record had **139 lost tuples**.
Those takes returned exactly 139, and the whole record had none lost. So the old rule did report false losses. The first run's cluster is gone, but its last takes had returned tuples in the same way.

`trip` now calls a tuple lost only after a take has found nothing, and otherwise fails as `check-completed`.

## Runs of the stricter second checker

All had three cores of a busy machine, where the checker asks for nine. None found a loss or a wrong answer.

| Run | Outcome |
|---|---|
| `-short -workloads files,workers`, before the new rules | Passed, with 11 faults |
| `ordered` and `model` | Passed. Both new rules failed in a control whose bag stayed wide, and whose Go waits allowed parked jobs. |
| The fourth cluster's workloads at half rate, with ten faults, beside builds and tests | **Failed** `live` 84 times, all in drops of spaces, which took up to 8.3 s. Drops run one at a time, and about six ended a second. The forged cap of `mix` was missed, so any violation now counts as catching it. |
| The same with three faults, and without that other work | Passed, with drops of up to 3.5 s |
| `-short -rate 0.3`, partly beside a build | **Failed** `live` 630 times, with stalls of up to 12.2 s, and `check-completed` and `repairs-itself` three times each. `status` then showed every node up and every shard led, so the checker's limit of 1 s for a status is the likely cause of the last. All 92 forgeries were caught. |
| Its second cluster with `-kinds wide -faults failovers,add-remove` | Passed, with stalls of up to 1.9 s |
| The nine workloads that run only when named, with two or three faults, and `-flood 500` | Passed |

The long form, the faults `disk-*` and `recover-*`, and the upgrade were not run.

## Later edits

A tester who wrote none of these read them, and ran only what a row says.

| Edit | Verdict |
|---|---|
| `TestANamedOpenMoveTriesTheDigestOfTheLastRelease` ignores `Watch` calls | As strict about the digests. Run without the filter, it fails on a `Watch` with the usual thresholds, and passes with small ones. Since an earlier edit it no longer forbids calls after the second `Home`. |
| The hint in `sim/fanin.go` names the members' bag | Right, and as strict. The gateway would ignore the old form. |
| `work_announce_test.go` | Stricter. It only gained scenes, and only the new `wait` may get a status other than 200. |
| The case of 1281 | Right, and stricter: 1 s in place of 10, and thirty clients in place of one. It does not check that their updates were sent. |
| The case of 93 | Stricter. It also restores the kept copy. A run showed the bug, and its control passed. |
| `groupRig.deliver` confirms only what has arrived | Right, and as strict. A real sender does the same. |
| `trip` collects until a take finds nothing | Right, and as strict about losses. A round that is not collected still fails. |
| Any violation but `check-completed` catches the forged cap of `mix` | Sound, since only a record without violations is forged. It does not show which rule caught it. |
| The forged early `wait` of `model` skips answers of `parked` | As strict. Two new forgeries cover those. |
