# 1384. One full disk holds back all last jobs after a recovery

- **Found by.** The tester of the operator's tools. The fix of bug 911 brought it.
- **How it showed.** A new group on a healthy shard got no last job.
- **Cause.** The full shard refused the recount's stages, and the skips over message numbers that a recovery has lost.
- **Fix.** That of bug 1383. A full shard also accepts a skip that moves its count, and a sender that is turned away sends one.
- **Test.** `TestAFullShardTakesPartInARecount`.
- **Cost.** A report or stage that follows a refused result in the same outbox still waits for room. That is bug 1387.
