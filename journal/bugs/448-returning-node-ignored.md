# 448. A node that was stopped while a loss was accepted was ignored when it returned

- **Found by** the tester of the fixes of 429 and 430. It failed without those too.
- **How it showed.** A shard's voters went from nodes 0, 1 and 2 to 0, 1 and 4. Node 1 was lost, node 0 went back to a disk from before that move, and the loss was accepted while node 4 was stopped.
  When node 4 returned, 3 to 17 of 32 shards had no leader, though two of their voters ran.
- **Cause.** `replica.meet` noted no address for an unknown sender in an earlier term, so Raft's refusal, which tells the term, had nowhere to go.
  It needs no accepted loss: it is enough that node 0 misses the move and node 4 two elections. An unknown leader in an earlier term was ignored likewise, and never caught the replica up.
- **Fix.** Such a sender is ignored only if the replica has a leader, or an entry from a later term. Raft answers the others as it would a known member. Who may vote, and for whom, is unchanged.
- **Not chosen.** Refusing every stale pre-vote directly would leave the leader's case, and would tell the new term to voters of the lost time after their group has gone on.
- **Tests.** `consensus.TestAnUnknownVoterThatMissedAnAcceptedLossIsElected`, `TestAnUnknownVoterThatMissedTwoElectionsIsElected` and `TestAnUnknownLeaderInAnEarlierTermCatchesAVoterUp`.
- **Cost.** One election, where an unknown leader learns of the later term.
- **Suspected from reading, and not tried.** After two moves in the lost time, the old and the new voters have majorities that share no node. If both return at once after the vouch, each may elect a leader. They could before, but now it may be in one term.
