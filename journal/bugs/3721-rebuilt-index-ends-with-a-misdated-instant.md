# 3721. A rebuilt index takes an instant that 0.6 misdated for the latest

**Found by** the fixer of 3097, by reading.

**How it showed.** With the index lost, a restore gave the older instant, whose date lay ahead.

**Cause.** The manifests were sorted by their dates alone.

**Fix.** They are sorted by their cluster versions first. An instant of the new program at version 6 can still come before a misdated one, but the next has version 7.

**Test.** `backup.TestARebuiltIndexDoesNotEndWithAnInstantThatRelease06Misdated`.
