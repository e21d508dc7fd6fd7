# 910. After a recovery, listed values cannot be read

- **Found by.** A reading of the journal.
- **How it showed.** Ten values had their homes on shards that lost nothing, and a piece each on one that did. All were listed, and none could be read.
- **Cause.** Nothing compared a value with its pieces.
- **Fix.** Once for each generation, every home asks the shards to count its values' pieces, and deletes the values that lack one (`leader/mending.go`). `recover` says so beforehand. Respan gives up the open puts, whose clients may count on lost pieces.
- **Test.** `sim.TestARecoveryLeavesOnlyWholeValuesAndTheirPieces`, which uses the audit of values.
- **Cost.** Version 5. A put of several pieces that a recovery interrupts starts again, or fails if its source cannot seek. A broken value is listed until its home has reached it. Its job does not run again, since the finish has removed that tuple: the piece is part of the accepted loss.
