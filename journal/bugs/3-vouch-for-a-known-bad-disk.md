# 3. `status` advised `node vouch` for a disk that the node knew to be old

**Found by** a reading of the journal, and by the reviewer of replication.

**How it showed.** One disk lost the end of its log while the only other node with those writes was down. The node logged that its folder was older, but `status` spoke
of a reboot and gave the command, which exited with 0. With all three nodes back, 0 of 50 acknowledged outs were left.

**Cause.** The log keeps two kinds of doubt, unknown and older, and neither the command nor the advice told them apart. A lost or forgotten replica also fell back to the milder kind when it was made again.

**Fix.** A node with a replica that is known to be older refuses the command, and `status` tells the operator to bring the missing nodes back and keep their disks. `--accept-loss` overrides
the refusal and names the cost, since a sole voter has no other way back. New replicas inherit the doubt in which the disk was found.
A disk that goes back across a reboot leaves no evidence, so there the operator's word is still all that the node has.

**Tests.** `cluster.TestANodeThatKnowsItsDiskToBeOlderIsNotVouchedFor`, and the simulation's fault "older disk, vouched for in haste", which brought a taken tuple back at its first seed.

**Cost.** A script that vouches for such a disk now fails. One more key in a node's answer to a survey.
