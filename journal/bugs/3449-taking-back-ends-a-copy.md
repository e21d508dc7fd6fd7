# 3449. A first run's failure stopped its healthy copy

- **Found by.** A tester of the fixes to long jobs.
- **How it showed.** A stalled run crashed 20 s into its copy's last 30 s. The copy was stopped too, and the job began again a step earlier.
- **Cause.** A run that fails [takes back its last write in place](2461-failed-run-takes-back-a-write.md). That was an ordinary save, and a first run's save ends its copy.
- **Fix.** The save says that it takes one back. The shard stores it and leaves the copy, which began from the later state. If that state is whole, the copy goes on. If it is torn, the copy fails too, and the next run has the earlier one. A copy that has yet to read its state gives way at no cost. Dropping the save beside a copy would have been simpler, but would leave a torn state for good. The client sets the flag only if the withdrawn state was stored. Otherwise the earlier one is ahead of the copy, whose next save could step back. `saves.pml` with `TAKES_BACK` holds in 4,150,774 states.
- **Cost.** A key in a save and one in a pair, both of version 7.
- **Tests.** The script "a save that is taken back stops no copy", `sim.TestACopyWhoseStateIsTakenBackGoesOnOrGivesWayAtNoCost` and `progress.TestAnEarlierStateTakesBackOnlyASaveThatWasStored`.
