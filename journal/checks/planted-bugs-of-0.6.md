# The planted bugs of release 0.6

Of the 336 planted bugs of de6abe63, 57 were run to their end, and **279 were not**. 52 were caught as they stood. Five were missed, and are caught now. None showed a bug in the product.

They ran two at a time on three cores, for 25 minutes. The host stole 3 to 14% in four samples. Those that are new since 0.5 and name a Go test went first. Only `copys-failure-costs-a-try` ran under the fault check itself. For the later runs, the simulation stopped at its first failing seed, to save time.

## Missed, and caught now

| Bug | Why it was missed | What changed |
|---|---|---|
| `each-shard-has-the-whole-rate` | [An earlier run](../jobs/rates.md) had shown that `TestRatesAndTags` passes with it. | `sim.TestTheShardsOfAWideBagShareOneRate` has jobs on all 12 shards. It counts 600 starts in 10 s at 60 a second, and 960 with the bug. It has no faults. |
| `copy-stays-on-its-holders-host` | The test's workers were all at one gateway, whose ranking hid the bug. | `sim.TestACopyWaitsForAnotherHostAtAnotherGateway` |
| `drain-waits-for-no-backup`, `backup-builds-on-any-history` | `clustertest` built its program without the planted bug. | It now builds with the bug. |
| `newer-minority-is-believed` | Its test failed for the right reason, in other words than the list expected. | The list has today's words. |

**The second checker still misses the removal of recalls.** It holds only the manual's outer bound, which a stock also meets by running out. The simulation catches that bug, as `stock-is-never-recalled`. So does the new `test.TestAPauseRecallsALoopsUnstartedJobs` on the real programs, which watches for the recall's frame. Its two new planted bugs, `real-stock-is-never-recalled` and `loop-ignores-its-recall`, were caught. It passed 46 of 46 runs, 34 of them on one busy core. It repeats a pause that meets no renewed stock, and needed at most three.

## Caught as they stood

`account-counts-twice`, `any-tag-gets-a-job-in-the-simulation`, `batch-gathers-jobs-of-a-rate`, `cancel-starts-a-last-job`, `cap-outlasts-an-empty`, `checkpoint-misses-a-save`, `checkpoints-lose-the-policies`, `claims-go-to-full-shards`, `clocks-jump-counts-as-a-jobs-length`, `copy-is-counted-after-a-restart`, `copys-failure-costs-a-try`, `dead-worker-is-company`, `entry-dies-with-a-mismatch`, `failing-copies-never-wait`, `fence-loses-values-in-the-simulation`, `group-hears-of-a-holder-that-its-copy-replaces`, `holder-outlives-a-copy-that-has-saved`, `holder-saves-beside-its-copy`, `hung-copy-is-never-replaced`, `late-account-wins`, `late-holder-fails-for-a-replaced-state`, `late-save-wins`, `look-up-asks-every-part`, `loss-before-a-report-is-not-told`, `lost-run-saves`, `mark-vouches-for-an-unknown-cut`, `members-can-be-taken`, `named-step-stays-open`, `outage-counts-as-a-jobs-length`, `piece-declares-no-growth`, `pruning-removes-needed-layers`, `range-sleeps-through-its-bound`, `ranges-share-a-queue`, `refusals-go-by-old-sizes`, `renewal-reads-nothing-again`, `renewed-job-keeps-its-old-reads`, `replaced-match-escapes-the-steps`, `replicas-stay-on-a-full-disk`, `restart-forgets-the-jobs-lengths`, `rivals-never-wake`, `run-is-stored-before-its-removals`, `save-outlives-a-take`, `second-copy-skips-the-gate`, `senders-do-not-pay-for-groups`, `setting-goes-by-its-nodes-version`, `sick-holder-outlasts-a-healthy-copy`, `state-outlives-its-space`, `stock-is-never-recalled`, `top-stops-at-the-first-shard`, `transfer-before-the-index`, `upgrade-leaves-a-quota-unlogged`, `urgent-job-recalls-every-stock`.

The first run of `hung-copy-is-never-replaced` was ended after four minutes, with no verdict. The second caught it.

## Not run

- `save-outlives-a-take-under-load` was ended after 93 s, with no verdict.
- These new bugs of the fault check: `renewed-job-gets-anothers-reads`, `lost-run-saves-under-load`, `jobs-share-a-state-under-load`, `late-save-wins-under-load`, `holder-outlives-its-copys-finish` and `fence-loses-values-under-load`.
- All Python's bugs, those whose only promise is `live`, and nearly all that 0.5 had, though many of those were planted anew since. No random sample of them was reached.
- Those that [the third reading](third-reading-of-0.6.md) and [the entry on rates](../jobs/rates.md) show as caught were not run again.
