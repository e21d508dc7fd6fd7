# 3542. A node that deferred pieces had wedged could not be emptied

**Found by** the tester of the speed changes. No release had it.

**How it showed.** After [3540](3540-deferred-pieces-wedge-a-node.md) and a restart with 256 MiB of memory, `space empty` timed out, and only more disk helped.

**Cause, fix and test.** Those of 3540. The node could neither hold nor write what its log had for it to apply.
