# 88. A dead node and a power cut stop a shard

**Fixed:** an orderly reboot beside a dead node, which was the first case. The node seals its disk (`consensus/seals.go`, `models/seal.pml`).
`TestANodeThatStoppedInOrderReturnsFromARebootBesideADeadOne` fails without that, and the tests beside it try old disks.

**Left:** a machine that loses its memory with no SIGTERM. The case now shows only that. No seal is made either if the other node
stopped in order less than a minute ago, dies only after the stop, or if the group's members are changing at that moment.

## Why the rest cannot be fixed

Take replicas A, B and C, and two runs. In both, C hears nothing for a while, A then dies, and B loses power.

1. B commits nothing in that time, and returns with its own disk.
2. A and B commit a write, and B returns with a copy of its disk from just before.

B and C have the same disks, memory and messages in both, so they act alike. If they serve, run 2 loses a confirmed write. It does not help that C saw A die first,
since A may have returned unheard. So one of the fourth promise and the rule that an old disk never votes must give way, unless there is a witness outside the shard.

## What the seal costs

The same argument holds for a sealed B that restarts with its mirror. If it went on with A and without C, a copy of the sealed disk would later pass with C (`FREE_RESTART` in the model).
So **a sealed replica needs a keeper at its next start, even without a reboot.** If A dies, B is stopped, C dies before B starts, and A returns, the shard now waits for C or the operator, where 0.4 served.
That takes three outages, and the bug took two. `TestASealedDiskIsNotUsedBehindItsKeepersBack` shows it.

An operator's `vouch` for that B does not reach C. Until C hears B again, it would honour a copy of the sealed disk. The manual says to discard such copies.

| Option | Verdict |
|---|---|
| Delete the mirror at the seal | All the node's groups would need vouching, and two nodes that seal at once would wait for the dead one. So the mirror stays, and its process only has the seal ended. |
| Seal whenever a voter is down | Stopping three nodes in turn would seal the second, and the first two could not return alone. So a node that stopped in order counts only after a minute. |
| Let a seal expire | Safety would rest on clocks. |
| A setting that trusts rebooted disks | Loses confirmed writes in silence. Not built. |
