# 3421. An interrupted load of 0.6 cannot be completed if its SD file has a gap

**Found by** the tester of the fixes to loads and drains.

**How it showed.** The rerun was refused as an edit, and left 11,395 of 400,000 molecules.

**Cause.** As in [3420](3420-sd-file-of-06-is-loaded-twice.md).

**Fix.** The same. The rerun sends the bytes that 0.6 would have sent.

**Test.** `upgrade.TestAnSDFileWithGapsThatRelease06HasLoadedIsNotLoadedAgain`. It repeats finished loads. The tester's script interrupts one.
