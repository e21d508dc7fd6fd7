# 106. A full catalog refused to revoke a first token

**Found by** a tester who followed the others' leads.

**How it showed.** With 4 MiB of spaces, `token revoke worker` exited with 2, and the token went on writing.

**Cause.** Revoking a first token adds a record, which needed room like any other.

**Fix.** Revocations may use 64 KiB beyond the limit. Keeping the last part of the limit for them would not have helped a catalog that is full already.

**Test.** `catalog.TestAFullCatalogStillTakesARevocation`.

**Cost.** It changes the outcome of a logged change, so it applies from cluster version 3.
