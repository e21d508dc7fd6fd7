# 3149. A scan is lost if the reply with its last page is lost for 10 s

- **Found by.** The auditor of release 0.6.
- **How it showed.** After a cut of 15 s and one update, the repeat got `scan_lost`.
- **Cause.** A view was dropped 10 s after its last page.
- **Fix.** It keeps its usual ten minutes. Views that are served still go first when room is short, and no move waits for them.
- **Test.** `leader.TestTheLastPageOfAScanCanBeAskedForAgainAfterMinutes`.
- **Cost.** For that long, the shard copies the tuples of a finished scan that are replaced. So only the latest 16 of a bag stay: see [3381](3381-finished-scans-slow-updates.md).
