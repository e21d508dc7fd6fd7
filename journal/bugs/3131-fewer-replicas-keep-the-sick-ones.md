# 3131. `node replicas 3` deleted sound copies and kept damaged or lagging ones

- **Found by** two testers, one of replication and one of suspected losses.
- **How it showed.** With two sick servers of five, about half of the shards stopped. After one more lost disk, some lost all their tuples.
- **Cause.** The plan ranked voters only by whether they were up. The leader's last guard asked for a majority that answers, which a replica without a store does.
- **Fix.** `Host.Remove` refuses to take a voter away unless the leader and the followers that have caught up are a majority of the rest. Every removal passes there. The plan drops damaged nodes and those without room first, and is revised if one that was to stay falls sick. Of two unwanted voters, the one that lags goes first.
- **Not guarded:** the start of a swap. The old voter keeps its copy until the end, and a group with one dead and one damaged voter needs that swap most.
- **Tests.** `consensus.TestAVoterLeavesOnlyIfASoundMajorityStays` and `placement.TestFewerReplicasKeepTheSoundOnes` fail without the fix. `TestAFollowerThatMissedItsLeadersRemovalVotesAgain` made a removal that is now refused, so it proposes that entry directly, as a leader of 0.6 still may.
- **Cost.** A removal waits while most of the remaining voters lag.
