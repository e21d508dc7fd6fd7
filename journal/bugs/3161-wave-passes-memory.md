# 3161. A wave of saves took a small node to four times its memory

**Found by** the tester of the limits.

**How it showed.** With 256 MiB, 500 machines that saved together took a node to 980 MiB, with dozens of elections, and at most 20 of 1,000 states were stored in half a minute.

**Cause.** Nothing bounded the states under way, or what a leader had yet to propose. A gateway's backlog left pieces out, so it read on. Each restart of a stream sent all its pieces again, and the leader kept the earlier copies too.

**Fix.** States [wait for their turns](../speed/waves-of-saves.md) without their bytes, and pieces count as backlog. A node's logs take only so many pieces, and the others wait where a restart drops them.

**Tests.** `gateway.TestPiecesOnTheirWayCountAsBacklog`, `gateway.TestAFirstPieceThatComesBeforeItsTurnWaitsAndReachesNoShard` and `leader.TestPiecesWaitOutsideTheLogWhereOtherCommandsPassThem`.
