# 1383. Members cannot be finished on a full disk

- **Found by.** The tester of the operator's tools. The fix of bug 1162 brought it.
- **How it showed.** Finishes without results stopped after 16,000 of 60,000 members.
- **Cause.** A full shard refused every delivery, also groups' reports, which store no tuple. They piled up to the bound on stalled outboxes.
- **Fix.** A full shard logs the leading messages of a delivery that need no room: reports, a recount's stages, withdrawn shipments, and those for dropped spaces. It refuses a delivery that is out of order, or the retries behind a refused result would be logged at every tick.
- **Test.** `TestGroupsEndOnFullDisks`.
- **Cost.** A report or stage that follows a refused result in the same outbox still waits for room. That is bug 1387.
