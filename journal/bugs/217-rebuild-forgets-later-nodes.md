# 217. A rebuilt catalog cost later nodes their shards

**Found by** the tester of the operator's tools, by reading.

**How it showed.** In a simulated cluster, the catalog was rebuilt from a copy older than three nodes that held a shard. They set their data aside when they came back, and the shard was gone.

**Cause.** A node that is missing from a newer catalog took itself for one that had been replaced.

**Fix.** If that catalog is of a later generation, the node asks to be added under its own ID. The planner then moves such a group, although the catalog knows none of its voters. A node with an old copy also fetches the newer one from any node that asks it for news.

**Tests.** `cluster.TestARebuildFromAnOldCopyKeepsTheShardsOfLaterNodes`.

**Cost.** None. Until the shard has been placed again, the catalog counts no replica of it on those nodes.
