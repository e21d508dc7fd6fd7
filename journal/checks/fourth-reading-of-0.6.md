# A fourth reading of 0.6

Someone who wrote none of the code read the tests that [the third reading](third-reading-of-0.6.md) had left, and every test that was changed or deleted from bb12280a to de6abe63. New tests after a1641405 were mostly not read. [The cases of earlier bugs](../open/older-cases.md) were run meanwhile.
No change hid a loss or a wrong answer. Five gaps were closed. [A last reading](#a-last-reading) took those tests, and the fix of [2920](../bugs/2920-new-processes-outlast-an-urgent-jobs-delay.md).

## Made stricter

| What | The gap | Now | Seen to fail |
|---|---|---|---|
| The pace of handshakes | Its tests brought their own clocks, or only expected no wait. They passed when the real clock stood still, which ends all pacing. | `TestAHandshakeIsChargedForItsProcessorTime` | With a clock that stands still |
| Signs of life | Nothing held the end of a client's patience with a node that only ever sends signs. | `TestAClientLeavesANodeThatGivesOnlySignsOfLife` | With a hundred times that patience |
| 2792 in Go | Its test called one function on a hand-made call, and never saw a request leave. | The test of that name plays a node. It also holds that the new request's time-out is final, as is that of a cancelled one. | Without the fix, and without sending |
| 2792 in Python | It had no case in which the request must not be made again. | `test_a_repeat_that_was_cancelled_is_not_made_again` | No |
| 2793 | Only the second checker held it. | `TestTheFirstRefusalOfATokenBringsTheNewOne` | On the code before the fix |

Python's test of signs of life holds only that its client stays. Nothing holds that it leaves in the end.

## Weaker

- **The second checker's `recalled`.** During a fault, a start counts from when its slot fell idle. That excuses only a slot that was idle before the recall was due, and such a slot has no stock to start. The workload holds its busy slots until then, so a stock that outlasts its 3 s is still caught. What goes unseen is a new claim that a paused bag grants to an idle slot during a fault. It was left as it is.
- **`TestSpareWorkersLeaveOnlyAtTheEndAndHandTheirJobsOn`** now counts the leavers exactly, and has three obstacles for one. But it has one node and a paused bag. So leaving through several gateways, while others take the jobs, is left to the second checker's `leaving`.

## As strict, or following a rule

| Change | Verdict |
|---|---|
| `test_connecting.py`, `test_engine.py` and `test_vectors.py` | They follow new fields and arguments. The first also holds when a token's file is named. |
| `batchSlips` | It expects the refusal's new words, which are longer. |
| `relayed` and its abandon test | The relay takes further connections, and the test holds every batch, so none passes early. A batch that is sent again counts twice, so a killer may then strike a batch early. |
| `TestAPauseDuringAHandshakeDelaysNoLaterOne` | It went with its rule, since a pause uses no processor time. Its successor holds that. |
| The test of 2790 | It holds both the note and its absence. |
| `TestSettingsGoOnWhileTokensRotate` (2791) | It gained a blocked take, whose refusal tells the client of the rotation. Its first form, without that, passed three of three runs too. |
| The second checker's `checkEachOnce` and `backup` | The first is the same check in one place. Only a third of the backups now show that a failed one leaves no files. |
| The fleet's audit | It is stricter: an overtaken run may count only beside a second copy. |
| The meter's tests, the stragglers' model and `TestOnlyTheLoopsThatAFleetCanSpareMayLeave` | They follow new rules, and add cases for them. |
| `startStraggler` and `TestACopyThatHangsIsReplaced` | Each removes a race from its setting, and keeps its assertions. |
| `TestOnlyACheckpointOfTheSameHistoryDescends` | It went with its code. The tests of cuts' marks replace it, and one forks a real history within a term. |
| The releases' samples | They only add. |

## The blind sample of Python programs

[The 79 programs](../python/import-and-compare.md#a-blind-sample) were not kept, so **they have still not run since the fix of 2320.** Eight that were added with the fixes of their bugs are in `copied_programs.py`. In each of their places they were equal, or refused by name.

## A last reading

Another reader, who also wrote none of it, took the product's changes and the new tests from a1641405 to 9a9afab8, the five tests above, and the seven cases that were amended last. **No loss, wrong answer or dependence on luck was found.**

| What | Verdict |
|---|---|
| The fix of 2920 | It only lengthens a delay, which is divided among the slots. |
| The five tests above | Each runs on a simulated clock, or counts only its own thread's time. |
| The seven cases | Each changes its setting and keeps its verdict. With IDs, `open_waiters_fill_memory` now fails its bound of time. |
| Cuts' marks | A snapshot brings its own marks, and a proof is still logged after the capture. |
| Sweeps behind saves, and a layer's size | They only compact and estimate. A wrong estimate moves the start of a new chain. |
| Named requests that run on | The shards see only a late cancel. A caller who stops waiting gets `outcome_unknown`, and must repeat the request. |
| Leaving early, and copies that move on | A job goes back with its last stored save. |
| Leaving beside derived tags | It uses the rule by which a resume is refused, so no job goes to workers that must refuse it. |
| [The audit of two resumes](../speed/where-the-time-goes.md#the-second-audit-that-failed) | The benchmark's race was real, and fits both: each confirmation came after its machine's end. In one, the save began at most 40 ms before that end, so it could hardly have been stored and confirmed. The other's times do not decide it. **A lost save is unlikely, but not ruled out.** |
| The waits for an index, and the windows | They change only how long things take. **The overload benchmark has not run since the windows changed.** |

The sample of 0.6 has leases of an hour, and had been opened only in its first minutes. Its folder and both instants also opened whole on nodes whose calendar was 40 days ahead.
The six new tests of the store passed ten runs, that of a recall six, that of real workers' saves five, and those of a backup's history two. The machine was very busy, so none of this shows how they fare on an idle one.
The machine's scripts were read only for their use of clocks and chance. The ageing driver and the manual were not read.
