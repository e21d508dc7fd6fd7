# 2520. A run begins from a state that has been replaced

- **Found by.** The audit of `bench fleet`, [on separate machines](../speed/where-the-time-goes.md#the-audit-that-failed), and in two of two runs of that entry's small command.
- **How it showed.** A run began from nothing, seconds after another run's save had been confirmed.
- **Cause.** Its claim was made first, and the reply took 14 to 34 s. A second copy started and saved meanwhile. Such a run can never save, so by itself that loses nothing.
- **The real loss behind it.** A late run that had a state to fetch got `no_value`, and every worker then failed the job. That cost a try. If it left one, and the copy had only saved again what it had loaded, **the state was dropped** and the copy stopped. The 3,172 failed restores fit this, but their errors were not recorded.
- **Fix.** That read now ends the claim in the log, at no cost, and answers `claim_lost`. So it holds for every client. A gateway that misses a piece of a large state asks the claim's shard again, which has no test of its own.
- **The rule.** A run resumes from the save that its job had when its claim took effect. The audit now counts from the claim's request, and no longer from the run's start. In return, it fails if anything is stored that an overtaken run has saved.
- **Tests.** `sim.TestAHolderWhoseStateWasReplacedCostsNoTryAndDropsNoState`, the late reads in `sim.TestSecondCopies`, and `LATE_RUN_FAILS` in `models/saves.pml`.
