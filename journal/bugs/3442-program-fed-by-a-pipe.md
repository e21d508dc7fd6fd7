# 3442. A program that was fed by a pipe could not save

- **Found by** the tester of the fixes of saves.
- **How it showed.** `zcat ligands.gz | dock` saved none of 38 versions.
- **Cause.** The fix of 2460 took `dock` for a filter.
- **Fix.** A reader whose pipe is over half full is the slow one, and so no filter.
- **Test.** `cli.TestCaptures`, "a program that reads a pipe may save".
- **What is left.** A program that keeps up with a slow feeder still looks like a filter, and its saves are refused with that reason.
