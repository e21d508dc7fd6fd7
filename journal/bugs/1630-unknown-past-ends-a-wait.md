# 1630. After many takes, a wait ends before its first stage begins

- **Found by.** The tester of the fix to bug 1591, which brought it.
- **How it showed.** After takes from 3,200 bags, `wait B --after A` succeeded before A's first job.
- **Cause.** A dropped tally of removals made every past in its space unknown, and an earlier stage with an unknown past counts as begun.
- **Fix.** Dropping such a tally marks nothing.
- **Test.** `TestCrowdedRemovalsLeaveOtherPastsAlone`.
