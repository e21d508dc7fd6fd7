# 257. A feeder between two spaces blocks all other moves in both

**Found by** the tester of the fixes of reads and moves.

**How it showed.** While HTTP `move` let ten jobs a second into a space, no move to another priority ran in either space.

**Cause.** The fix of bug 29 made rivals of two moves if either could feed the other, although a chase needs a circle.

**Fix.** A move waits only if earlier moves can bring its tuples back to it, directly or through further spaces. A feeder that really undoes another move still keeps its turn while it has matches.

**Test.** `leader.TestOnlyAMoveThatClosesACircleWaits`.

**Cost.** Each question for a turn searches the list of at most 256 moves.

The moves' turns were replaced by [steps](../requests/steps-of-moves.md).
