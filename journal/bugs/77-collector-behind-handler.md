# 77. A collector on `Work`'s connection waited behind a blocked handler

**Found by** a reading of the journal and the manual's history.

**How it showed.** An `In` timed out beside a match, while a finish waited for a full disk and a handler's read waited for that finish.

**Cause.** A call without a handler's context waits for background finishes while any handler runs, since it may be that handler's.

**Fix.** Handlers that are themselves waiting for those finishes, with their own context, no longer count.

**Tests.** `TestACollectorPassesAHandlerThatWaitsForAFinish`.

**Cost.** Two atomic counts for each call that a handler makes.
