# 303. A moved node joined a running rehearsal

**Found by** the tester of the later fixes of copies.

**How it showed.** Beside a rehearsal, the folder of the original's gateway was moved to another disk. The gateway then served the rehearsal. A moved voter took the rehearsal's ID with the original's later log.

**Cause.** A node that might be a copy joined any branch that listed its address, at once and with its log. A rehearsal lists all the nodes that were not copied for it.

**Fix.** [One rule](../cluster/branches.md#the-rule) replaces those cases. A log enters another branch only at its founding. A moved node goes to another branch no sooner than an unmoved one:
once its own has been silent for 3 s, and only if the other answers at an address where it looks for its own.

**Tests.** `cluster.TestAMovedNodeStaysOutOfARehearsalThatCallsIt`. `TestMoveWithoutOneNodeGoesOnOnceVouchedFor` demanded that a late folder keep its log, which mixes two histories if it was copied later.
It now copies that folder later, and demands the branch's data on it.

**Cost.** A folder that comes late to a vouched branch joins as an empty node, and keeps its data in `other-branch-*`. Testimonies have one field less.
