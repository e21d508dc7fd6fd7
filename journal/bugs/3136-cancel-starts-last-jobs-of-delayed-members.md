# 3136. A cancel starts the last jobs of groups whose members are delayed

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** Workers got 18 of 20 last jobs whose members never ran.
- **Cause.** Only an order of phases kept last jobs from starting, and delayed members share their phase.
- **Fix.** A cancelled member's report carries the pattern, and the group's shard discards a last job that matches before it counts the member (`machine/groups/cancels.go`, from version 7 on). `models/cancelled_group.pml` came first.
- **Test.** `machine.TestACancelledMemberTakesALastJobThatMatchesAlongInAnyOrder`, `sim.TestACancelStartsNoLastJobThatItMatchesWhileThatShardIsDown`.
- **Rejected.** Holding the last job for the cancel to remove. That keeps the count exact, but a group that is written during the cancel would leave a job that no one removes, and a `wait` that never ends.
- **Cost.** The cancel does not count a last job that goes with a member: one case gave 60 for 80. Among live shards, waiting members still go last, so the count is exact for those.
