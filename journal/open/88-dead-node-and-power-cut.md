# 88. A dead node and a reboot stop a shard

The bug is open whole, for orderly reboots as for power cuts. Seals mended the first kind, and were taken out again.

## Why a power cut cannot be mended

Take replicas A, B and C, and two runs. In both, C hears nothing for a while, A then dies, and B loses power.

1. B commits nothing in that time, and returns with its own disk.
2. A and B commit a write, and B returns with a copy of its disk from just before.

B and C have the same disks, memory and messages in both, so they act alike. If they serve, run 2 loses a confirmed write. It does not help that C saw A die first,
since A may have returned unheard. So one of the fourth promise and the rule that an old disk never votes must give way, unless there is a witness outside the shard.

## The failed attempt: seals

Commits 6b83f87d and 1935e146 have the code, its tests and `models/seal.pml`. When B got SIGTERM beside a dead A, it stopped taking part, logged a seal, and left that with C, its keeper.
After a reboot, C's word that the seal was unused let B back in. The case passed. Then a tester found three faults.

| Bug | What happened |
|---|---|
| [1440](../bugs/1440-vouching-leaves-a-seal-in-force.md) | After `node vouch`, C still honoured a copy of the sealed disk, and all 20 confirmed tuples were lost. |
| [1441](../bugs/1441-a-plain-restart-needs-a-keeper.md) | After a plain restart, A and B waited for C, where 0.4 served. |
| 1442 | A node that had started under a minute ago sealed nothing, since it had not seen A die. Without seals, that is 88 itself. |

The first two were known when seals were built, and were wrongly taken for costs that the manual could state.

## Why no seal can be safe

B cannot know at SIGTERM whether a reboot follows. Let it seal, and let C hear nothing more until the end of either run.

1. B reboots, and returns with its own disk.
2. B restarts without a reboot, and A returns. They are a reachable majority with sound disks, so they must serve, and they confirm a write. A dies, and B returns with a copy of the sealed disk.

Again B and C cannot tell the runs apart. A seal exists to serve in run 1, so either run 2 loses its write, or A and B wait for C, which is 1441. Spin finds the loss with `-DFREE_RESTART`.
In 1440 the operator's word starts run 2. So a seal only moves the wait from one majority to another.

| Option | Verdict |
|---|---|
| B repeats the seal's end until C answers, or C ends it on hearing B | Would mend the script of 1440, where C returns in time, but not run 2. Not built. |
| A tells C | A may die first. |
| Refuse `vouch` for a sealed replica | Safe, but 1441 then has no remedy if C is gone for good. |
| Delete the mirror at the seal | Every plain restart would then wait like a reboot. |
| Let a seal expire | Safety would rest on clocks, and run 2 can be as short as a reboot. |
| A setting that trusts rebooted disks | Loses confirmed writes in silence. Not built. |
| Seal only when an operator announces a reboot | Spares plain restarts, but is a new command, and `vouch` would still leave the seal in force. Not built. |
| A witness outside the shard, or a counter in hardware | Needs a fourth node or a TPM. Not built. |
