# 1387. A group's report waited behind a result that a full disk had refused

**Found by** the fixer of bugs 1383 to 1385, as what that fix left.

**How it showed.** A finished group got no last job while an unrelated job's result waited for the same full shard.

**Cause.** An outbox keeps order, and its receiver remembered only one number.

**Fix.** From cluster version 7, a sender that is turned away sends its reports ahead, in an `Overtake`. Reports keep their own order, so the receiver needs just one more number for each sender, up to which it has heard them all. They stay in the outbox, and are passed over when they come in order. A member's own results still come first, since its report is posted only after those have arrived. No report passes a stage of a recount. `models/overtaking.pml` checks that.

Storing the refused result instead would defeat the reserve. Renumbering the outbox at the sender is unsafe, since an earlier leader's deliveries may still arrive.

**Test.** `TestAReportOvertakesTheResultsThatAFullShardRefusesAndCountsOnce`.

**Cost.** While a shard refuses a sender, that sender's reports are sent twice, and up to a tick later. [Some waits are left](../open/1387-report-waits-behind-a-refused-result.md).

The earlier case had stopped showing the bug, since the replica now moves off the full disk within seconds. With the spare nodes stopped, the old code gave no last job in 10 s, and the new one gives it at once.
