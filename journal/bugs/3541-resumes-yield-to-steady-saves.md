# 3541. Resumes crawled for as long as other jobs kept saving

**Found by** the tester of the speed changes. No release had it.

**How it showed.** Beside 48 jobs that saved 4 MB in a loop, 300 resumes of 2 MB took 74 s, against 25 s in 0.6.

**Cause.** A gateway slowed fetches to 10 MB/s whenever states had queued for a second. That was [meant for a wave](../speed/waves-of-saves.md), but it could not tell one from steady saving.

**Fix.** An ask for a turn says whether its state has a deadline, and fetches yield only while such a state waits. That ends, since the state begins or is given up.

**Tests.** `gateway.TestFetchesOfStatesDoNotYieldToSteadySaves`, `gateway.TestFetchesOfStatesYieldOnlyWhileAStateWithADeadlineWaits` and `progress.TestAStateTellsItsNodeOfADeadlineOnceItHasOne`.

**Cost.** Only worker loops with a limited grace name a deadline. A wave of other saves shares the network with fetches, as in 0.6.
