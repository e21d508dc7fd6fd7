# 173. Updates for a silent shard hold up other writes

**Found by** a tester who followed the others' leads.

**How it showed.** 700 `set`s of 1 MB waited at one node, and an `out` to a healthy shard took 7 to 13 s.

**Cause.** Updates neither counted among the bytes that wait for silent shards, nor were checked against their share.

**Fix.** They do both. They stay out of the window and the backlog, since an update may wait for a match on a healthy shard for any time. Past the share they stand by like other writes, and that `out` takes 0.3 s.

**Test.** `sim.TestShardsWithAMajorityServeWhileOthersAreDown`.

**Cost.** Past the share, an HTTP update for a silent shard ends as `outcome_unknown`, as documented.
