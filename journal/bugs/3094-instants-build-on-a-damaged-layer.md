# 3094. New instants build on a damaged layer

**Found by** a tester who followed up suspicions from reading the code.

**How it showed.** After one bit went bad, 42 instants were called whole, and none could be restored.

**Cause.** Continuous backups read their layers once a day, beside their work.

**Fix.** Each instant first reads the layers that were read longest ago: at least 8 MiB, and enough for two rounds a day. None builds on a layer that has gone unread for a day. Reading everything each time was set aside, since a bucket charges for it. So damage in a large history can still go unseen for hours, and the instants that need the damaged file are lost.

**Tests.** `backup.TestTheNextInstantsOutlastABadBitInAnyFile`.
