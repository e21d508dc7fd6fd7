# 1431. A shard's new leader grants claims far over a quota

- **Found by.** The tester of the fixes to quotas and settings.
- **How it showed.** At 4.4 times the quota, five clean restarts granted 32 to 222 claims. Moves of leaders did it too.
- **Cause.** Until its first booking was answered, a leader went by its own shard's size alone.
- **Fix.** Claims wait for the first answer that is not early, or that is enough to refuse them. A finish does not wait, but gets no next job meanwhile.
- **Tests.** `leader.TestANewLeaderHoldsClaimsUntilItKnowsTheSize`. `leader.TestANewLeaderGrantsClaimsWhileShardZeroIsDown` checks the bound.
- **Cost.** After an election or a new quota, the claims of a space with a quota wait for one booking. If shard 0 is down, they wait 2 s, which is as long as an old leader trusts its last total, and then go on.
