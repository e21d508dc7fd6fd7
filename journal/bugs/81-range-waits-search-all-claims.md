# 81. Waits with a range caused elections

- **Found by** the stress test.
- **How it showed.** 1,000 waits such as `("job", ?int>=500<600)` beside 100,000 claims caused hundreds of elections, and held small requests for up to 15 s.
- **Cause.** Each poll went through all the bag's claims on the loop, outside the budget. So did `count`, the first page of `held`, the building of an index of claims, and any open pattern. Waits searched the outboxes in the same way.
- **Fix.** All of these are [walks in steps](../jobs/walking-the-claims.md) unless they fit the turn's budget. The leader remembers the claim that it last found for a pattern, so a wait's later polls need no search.
- **Tests.** `TestWaitsAndCountsSearchManyClaimsALittleInEachTurn` and `TestSearchesOfManyClaimsMissNoJobThatComesBackAndIsClaimedAgain` in `leader`. In the case, the longest small request now takes 0.1 s.
- **Cost.** Each run of claims has 24 more bytes, and is linked into a list. A bag with over 32,768 claims gets no new index, so a count by value walks them.
