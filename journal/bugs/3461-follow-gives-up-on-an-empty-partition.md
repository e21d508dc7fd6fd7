# 3461. `follow` gave up while its partition had no machines

A tester of this round's fixes took the machines out of a real Slurm's partition for 25 s. `follow` withdrew three workers and ended with 4.

**Cause.** The fix of 3186 took the reason `PartitionConfig` for permanent.

**Fix.** Such a worker is awaited, and its reason is logged. So is one with `PartitionNodeLimit`, which by Slurm's manual may also mean that machines are down or drained.

**Test.** `TestAWorkerThatMayYetStartIsAwaitedWithItsReason`.
