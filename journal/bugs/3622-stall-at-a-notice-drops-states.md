# 3622. A stall at a notice made a third of the states give up

**Found by** the tester of clients at the limits. No release had it.

**How it showed.** The nodes stood still for 5 s as 400 machines had notice. About 150 states were given up just after that, with over half of their time left.

**Cause.** The node's rate had the stall in it, and one long estimate was final.

**Fix.** The estimate is deleted. A state is given up only after its deadline, and only if it is then far back in a queue that moves. See [the design](../speed/waves-of-saves.md#no-guess-gives-a-state-up).

**Tests.** `progress.TestAStateIsGivenUpOnlyOnceItsDeadlineHasPassed` and `progress.TestTheStatesBehindOneThatIsTooLateGoBackWithIt`.

**Cost.** In a wave that is too large, the jobs that are left go back only after the deadline, and about 128 MiB of states at each node wait on. Their jobs stay claimed if their machines go first. In one run each of 2,400 states of 1 MB with a deadline of 7 s, jobs went back from second 6.9 to 9.1, against 2.3 to 8.1 before. The last state was stored after 11.5 s against 8.9, and 1,725 were stored against 1,227.
