# 3540. Pieces that waited in the log wedged a node whose disk had room

**Found by** the tester of the speed changes. No release had it.

**How it showed.** 880 MiB of saves were only in the log when another program left 500 MiB of the disk, well above the reserve. The node filled that, and then refused every write and backup for good. Eight nodes on one disk filled it for some seconds with no fault.

**Cause.** A node put off its checkpoint during a burst of pieces, by measuring room for their second copy that it did not hold. It could release no log until all were written.

**Fix.** [The deferral is undone](../speed/waves-of-saves.md#writing-once), and kept as a patch. Pieces bring on checkpoints as in 0.6.

**Test.** `sim.TestPiecesDoNotPileUpInTheLogDuringABurst`.

**Cost.** A wave's bytes are written twice while it lasts, and wait in memory in between. On three small nodes with one disk, a wave takes over twice as long, and a quarter more memory.
