# 3149. A scan is lost if the reply with its last page is lost for 10 s

- **Found by.** The auditor of release 0.6.
- **How it showed.** After a cut of 15 s and one update, the repeat got `scan_lost`.
- **Cause.** A view was dropped 10 s after its last page.
- **Fix.** It keeps its usual ten minutes. Views that are served still go first when room is short, and no move waits for them.
- **Test.** `leader.TestTheLastPageOfAScanCanBeAskedForAgainAfterMinutes`.
- **Cost.** For that long, the shard copies the tuples of a finished scan that are replaced. So only the latest 16 of a bag stay: see [3381](3381-finished-scans-slow-updates.md).

## Behind many later scans

- **How it showed.** Since 3381, the repeat got `scan_lost` again if 16 later scans of the bag had finished and a match was replaced.
- **Fix.** The leader keeps the last page itself for ten minutes, which costs an update nothing (`walks/last_pages.go`). It is given out only where the answer would be `scan_lost`, and only for the very same command. That is the reply that was lost, so the scan's promise holds.
- **Test.** `leader.TestALastPageCanBeAskedForAgainBehindManyLaterScans`.
- **Cost.** Up to a thirty-second of a node's memory. A shard gives up its oldest pages for a new one.
- **The limit.** The pages are not replicated. A repeat still fails if the view has gone and then the leader changes too, or the pages overflow.
