# 3420. An SD file that 0.6 has loaded is loaded again

**Found by** the tester of the fixes to loads and drains.

**How it showed.** With a blank line before each molecule, the same command gave 100 jobs for 50 molecules.

**Cause.** The fix of 3106 puts headers right, so the rows had other hashes than in the old plan.

**Fix.** If a file has such a header, and its name has plans of earlier releases, it is also surveyed with its headers as they are. That reading stands if it has more of those plans' rows. Reading all of a name's files that way would have kept 3106 for new files. Other files get no further pass.

**Test.** `upgrade.TestAnSDFileWithGapsThatRelease06HasLoadedIsNotLoadedAgain`.
