# 249. A SMILES whose double bond opens a branch gained a line break

**Found by** the tester of the fixes of workers.

**How it showed.** `C/C(=N\n1cnnc1)c1ccccc1` in a printed tuple was stored with a line break.

**Cause.** Bug 52's check needed an atom just before `=`.

**Fix.** It also knows a bond that opens a branch, the atom after such a branch, a second branch before the bond, and a bracket atom after `\n`.

**Test.** `worker.TestADoubleBondMayOpenABranch`.

**Cost.** None.
