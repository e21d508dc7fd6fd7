# 775. A dead learner held up other snapshots

- **Found by** `TestARestoreOfFiveOutlivesAMachineThatFailsAgainAtItsVote`, when a change to the catalog's news shifted its timing.
- **How it showed.** Two learners died while they waited for their snapshots. The next learner got none in the test's 10 s.
- **Cause.** A leader could start a snapshot for a node that it had already found unreachable. Such an offer keeps one of the node's four places for 30 s.
- **Fix.** A leader starts none for such a node. Its first answer after its return does.
- **Test.** `consensus.TestADeadLearnerKeepsNoSnapshotWaiting`.
