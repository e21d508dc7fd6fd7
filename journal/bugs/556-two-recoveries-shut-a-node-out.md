# 556. Two recoveries at once shut a healthy node out

- **Found by** 1 of 200 seeds of `sim.TestARecoveryFromTheBestLogsLosesNothing`.
- **How it shows.** The second of two runs of `recover` lists a running node as "in another branch", and founds every shard again from a node that lags. Confirmed writes are lost.
- **Cause.** The nodes answer a look at different times. One answered just before the other run paused it, and the next one from that run's new branch.
  A node that is in an older branch and not paused is just what a node that was left out looks like. The model missed this, since it let a founder take part whether or not its report showed the pause.
- **A wrong guess.** It seemed that a node had obeyed a pause for a branch that it had left. But the order names the branch, and that was right. The outdated report was the absent node's, which gets no order.
- **Fix.** A look with outsiders counts only if its branch had been seen before it began. By then every founder is paused or has entered. Otherwise the command looks again.
- **Tests.** `cluster.TestARecoveryKeepsANodeThatItInspectedJustBeforeAnotherRecovery`, and `ONE_LOOK` in `models/recover.pml`.
