# 10. With `--replicas 2`, one bad bit in a log stops its shard for good

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** The shard had no leader after two minutes, although the other replica was whole, and `status` said that the node was copying from it.

**Cause.** A replica that has lost entries does not vote until it has a snapshot, a snapshot needs a leader, and one of two elects nobody.

**Options.** Fetching from a replica that does not lead would be a new protocol. Treating the lost replica as an older disk would lose writes in silence if both logs were damaged.
An operator's command would stop the shard until somebody came.

**Fix.** With two voters, every commit and every election needs both, so the sound one has everything and the other's vote proves nothing. The lost node answers a request for its vote with "no such replica",
and the candidate counts that as a vote (`consensus/lost_voter.go`). It then stays leader for as long as the snapshot takes, and commits nothing before. Two cases needed care:

- If the candidate's log ends with a promotion, the lost and the promoted replica may have gone on without it. It then needs the promoted one's real vote.
- If the candidate's own disk is known to be older or damaged, both may have lost the same entry. The lost replica's empty answer used to vouch for it, and no longer does.
  That shard waits for `node vouch --accept-loss`.

Where no repair is safe, as when both logs lack entries, or one of three is damaged and another is gone, `node vouch --accept-loss` has a lost replica go on from its checkpoint.

**Tests.** `consensus/lost_voter_test.go`, and `cluster.TestAcceptingLossLetsTheLastWholeReplicaServeBesideADamagedLog`.

**Cost.** No new message or format. The repair needs both nodes on this release.
