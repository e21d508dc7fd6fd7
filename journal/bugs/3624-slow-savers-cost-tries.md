# 3624. Slow savers cost another space's jobs their tries

**Found by** the tester of clients at the limits. No release had it.

**How it showed.** Beside 100 slow machines that saved 8 MB each, jobs in another space waited for a save of 2 MB until they passed their time limit of 5 s. Each lost a try.

**Cause.** The slow states filled the window ([3620](3620-slow-uplinks-lose-states.md)), the queue had one order for all spaces, and a wait in it did not count as the cluster's trouble.

**Fix.** Spaces take turns in the queue. In Go and Python, a state that is told to wait counts as trouble, unless nobody waits for it. Otherwise steady saves in the background would excuse every hung job beside them.

**Tests.** `gateway.TestOneSpacesWaveHoldsUpNoOtherSpace`, `values.TestAWaitForATurnIsTheClustersTroubleUnlessItIsInTheBackground`, `progress.TestOnlyAStateThatNobodyWaitsForIsInTheBackground` and Python's `test_a_wait_for_a_states_turn_is_the_clusters_trouble`.

**Cost.** A run that passes its time limit is excused if it has waited for a save that queued. At first any awaited save of its worker would do ([3762](3762-neighbours-saves-excuse-a-hung-job.md)). Spaces get equal turns, whatever their shares.
