# 3782. One user's strict umask locks the others out of a shared text file

**Found by** the tester of the servers' fixes.

**How it showed.** After a drain under the umask 077, every other user's drain to that group-writable file exited with 2. No row was lost.

**Cause.** `.FILE.drained` had only the rights that its writer's umask left, and a drain fails on a state that it cannot read.

**Fix.** Before it gets its name, the state is opened to the group and to the others as far as they can read the drained file. A folder's `.last-SPACE` follows its `.columns` in the same way. Rights are only added, since the file's own mode would lock out its owner after a drain by root. Skipping a state that cannot be read would let rows come twice.

An access control list on the file alone is not copied, and the state of an unfinished drain still has its writer's umask.

**Test.** `exporter.TestWhoeverCanReadADrainedFileCanReadItsLastState`.
