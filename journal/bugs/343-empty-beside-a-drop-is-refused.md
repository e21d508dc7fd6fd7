# 343. A `space empty` that raced a drop could end with `overloaded`

- **Found by** the simulation, while full disks were being fixed.
- **How it showed.** During a stall of the catalog, an empty was answered with "the command was refused when it first arrived, but the cause has gone".
- **Cause.** Its note gave way to that of the drop, which is no failure. But the note was logged again after the drop had ended, and such a repeat has another error.
- **Fix.** After that error, the gateway looks whether the space is gone, and if so ends the command as usual.
- **Test.** `TestAnEmptyWhoseNoteIsRepeatedAfterADropSucceeds` in `gateway`.
- **Cost.** None.
