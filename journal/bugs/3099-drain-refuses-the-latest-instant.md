# 3099. A drain refuses the latest instant if its space was emptied since

**Found by** the tester of backups and the operator's tools.

**How it showed.** The drain advised `--salvage`, after which the folder had each row twice.

**Cause.** A part without a saved take could go on only in a space of the same ID.

**Fix.** A restore notes its backup's highest space ID. A part from a later space is begun again, since none of its takes has happened. The first design did that for every missing space. It would have dropped the only copy of rows whose space was emptied before the instant, so such a part is ended with the rows that it has.

**Tests.** `cli.TestADrainGoesOnInAnInstantFromBeforeOrAfterAnEmptying`.
