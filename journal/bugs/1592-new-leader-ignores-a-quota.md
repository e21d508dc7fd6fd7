# 1592. A new leader with an old catalog ignores a quota

- **Found by.** A reading of the fix to bug 1233.
- **How it showed.** A node was down while a quota of 1 MiB was set, and came back while the catalog was down. The space then took 18 MB.
- **Cause.** Only the leaders of the moment confirmed a quota.
- **Fix.** Every shard first logs the space's pauses, which name the catalog's version. A leader that starts behind that version holds the space's writes and claims until it has caught up, which it can do from any member.
- **Test.** `TestANewLeaderTakesNoWriteUnderAnOlderCatalogThanItsShardHasLogged`.
- **Cost.** Setting a quota logs an entry on each shard. A leader that has missed a pause waits too. A quota that 0.4 set is protected only once it is set again.
