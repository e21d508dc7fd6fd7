# 3425. The drain of 0.6 exits with 0 beside parts that it does not see

**Found by** the tester of the fixes to loads and drains.

**How it showed.** After a new follower was killed, 0.6 left 230 of 870 rows hidden.

**Cause.** It looks only at `.next`, and a busy follower has only `.next-N`.

**Fix.** While parts may have numbers, the folder has a hidden folder that is not empty, and whose name says why. Release 0.6 tries to remove it as a leftover, and stops at the error. A stand-in for `.next.drain` could be written only after that part had gone, which leaves a gap. A mark in `.columns` is overwritten once a reader has moved all parts away.

**Test.** `upgrade.TestRelease06RefusesAFolderWhosePartsItCannotSee`.
