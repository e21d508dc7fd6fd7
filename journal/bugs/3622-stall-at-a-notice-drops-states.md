# 3622. A stall at a notice made a third of the states give up

**Found by** the tester of clients at the limits. No release had it.

**How it showed.** The nodes stood still for 5 s as 400 machines had notice. About 150 states were given up just after that, with over half of their time left.

**Cause.** The node's rate had the stall in it, and one long estimate was final.

**Fix.** The estimate is deleted. A state is given up only after its deadline, and only if it is then far back in a queue that moves. See [the design](../speed/waves-of-saves.md#no-guess-gives-a-state-up).

**Tests.** `progress.TestAStateIsGivenUpOnlyOnceItsDeadlineHasPassed` and `progress.TestTheStatesBehindOneThatIsTooLateGoBackWithIt`.

**Cost.** In a wave that is too large, the jobs that are left go back within a second after the deadline, where most went after a quarter of that time. Up to 128 MiB of states at each node wait on, and their jobs stay claimed if their machines go first.
