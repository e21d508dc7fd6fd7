# 1303. Each new leader makes a probe ask all shards again

- **Found by.** A trace of the fault check. It is one cause of bugs 171 and 641.
- **How it showed.** While a node was drained, an `inp` took 5.5 s to find none. It had five rounds of all 64 shards, and each waited for some shard that was changing its leader.
- **Cause.** A new leader knew nothing of the old one's watches, unless the probe had logged a mark. It did that only after two failures, and a shard keeps only 128 marks.
- **Fix.** Every replica remembers the bags of its last 64 inserts, and their tuples if those are small. A watch's Dry names its place in the log, and the entries before it that stored no match. If those reach back to the earlier watch, only that shard is asked again. `models/probe.pml` has such positions already. Marks remain for the other cases.
- **A first attempt** had only that. It often failed in drains, where the next leader's replica is younger than the watch, and on busy bags. So a leader that goes now says once more how far each watch was dry.
- **Cost.** Each run of stored tuples has up to 55 bytes copied, and each replica keeps 5 KiB more.
- **Tests.** `gateway.TestANewLeadersWatchStandsInIfNoMatchCameBetween`, `leader.TestAWatchSaysHowFarItWasDryWhenItsLeaderGoes` and `leader.TestAWatchTellsWhetherAMatchMayHaveComeSinceAnEarlierOne`.
