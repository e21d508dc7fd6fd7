# 1385. A finished group gets no last job on a full disk

- **Found by.** The tester of the operator's tools.
- **How it showed.** `wait` and the claim of the last job timed out.
- **Cause.** The last job's shard refused the members' reports.
- **Fix.** That of bug 1383.
- **Test.** `TestGroupsEndOnFullDisks`.
- **Cost.** A report or stage that follows a refused result in the same outbox still waits for room. That is bug 1387.
