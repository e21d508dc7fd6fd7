# 20. Other clients' traffic made a shard forget a won take after 10 minutes

- **Found by** a reading of the journal, and shown on a real cluster by a tester who followed that lead.
- **How it showed.** A take won just as its caller's network failed for 20 minutes. Forty other clients had each taken 1 MB, so the retry got `outcome_unknown`, and the tuple was gone.
- **Cause.** A crowded shard forgot every record after 10 minutes, to save memory. A take's record is the only copy of its tuples.
- **Fix.** A crowded shard now moves records that are 10 minutes old to the store, and forgets them after 24 hours. A first fix still forgot them early on a nearly full disk, which deleted an only copy to make room. Keeping only the takes' records would be wrong: a slot's
  older record would then outlast its newer one, whose retry would run again. A leader whose node has run for less than a day keeps records for 30 days, so that days in which the whole cluster was down do not count.
  To bound the disk, a large answer that is moved deletes its slot's earlier copies, and a Go client that closes acknowledges its last large takes.
- **Tests.** `TestACrowdedShardRemembersATakeForADayOnDisk`, `TestTheDaysForWhichAClusterWasDownDoNotCount` and `TestAFullDiskDoesNotMakeACrowdedShardForgetATake` in `leader`. The last replaces a test that asserted the early forgetting.
- **Cost.** Records stay on disk for a day: about 100 bytes for each slot and shard that a client has used, and the last batch of each collector that did not close. That holds on a full disk too.
