# 428. On a full disk, failed jobs stayed away while another space had the node's loan

**Found by** a tester of the fix of 391.

**How it showed.** 12 MB of one space's delayed tuples fell due on a full disk, and nobody took them. In another space, none of eight jobs came back after a delay of 1 s.

**Cause.** Takes earned credit only while something was due on their shard, and a shard without timers forgot it. The claim before a first retry thus paid nothing. Nor can one from before the disk filled, or before an election.

**Fix.** A leader counts takes for as long as its shard has no room, and keeps their credit when its timers run out. For claims that it could not count, each space may owe 64 KiB, or one tuple, whatever the others owe.
Taking those repays them, so the next come (`leader/due_room.go`).

**Tests.** `leader.TestFailedJobsComeBackWhileAnotherSpaceHasTheLoan` and `TestAClaimPaysForItsRetryOnAShardWithoutTimers`.

**Cost.** A look at each led shard's room in every tick. A node may copy about 128 KiB, or one large tuple, more for each space. A space's own due tuples that nobody takes still use up its share.
