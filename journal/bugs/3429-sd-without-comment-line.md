# 3429. Molecules without their comment line lose their names

**Found by** the tester of the fixes to loads and drains.

**How it showed.** All names were empty, with no note.

**Cause.** The fix of 3106 always took a missing line for the title.

**Fix.** The title is missing only if the first line looks like a program's, or the header ends in a blank line. Otherwise the first line stays the title.

**Test.** `tabular.TestLoadPutsAMoleculesHeaderRight`.
