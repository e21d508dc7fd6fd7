# 111. Commands reported that nothing changed after they had made their change

**Found by** the tester of the connectors, and testers who followed the leads.

**How it showed.** Seven commands exited with 2 when they could not print their answer. `cancel` said "nothing changed" after it had removed 100 jobs. A limited admin's `space empty` exited with 2 after its first answer was lost.

**Cause.** An error without a code counted as a refusal. `cancel` returned the first of its four takers' errors. The token check refused a space's retired ID.

**Fix.** Every command and HTTP status was read with this question.

- After a change, a command's errors pass through `cli/changes.go`: never code 2, and never the words. That also covers `work`, `backup`, `restore`, `credentials`, `load --abandon`, `bench`, `dev`, and a node that fails after its start.
- `claim` releases what it cannot print.
- `cancel` reports an unknown outcome before any other error.
- A retired ID passes the token check if its heir, or else its name, is allowed.
- The later steps of a drop, and a catalog command that is tried again, end as `outcome_unknown` where they were `overloaded`.
- So does a resent write that a node refuses before it looks for the first copy, and an HTTP claim whose release fails after a hang-up.
- Python raises `OutcomeUnknown` whenever the program exits with 4.

**Tests.** `cli.TestOnlyWhatChangedNothingSaysSo`, `bulk.TestRemoveAllPromisesNothingWhileOneTakeIsUndecided`, `auth.TestALimitedAdminMayRepeatTheEndOfItsOwnSpaceOnly`, `session.TestARefusedResendMayHaveRunBefore`, and Python's test of a resent `out`. The gateway's and HTTP's two cases were found by reading, and have no test.

**Cost.** None.
