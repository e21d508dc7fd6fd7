# 1200. A listing of claims asks one empty shard after another

- **Found by.** The fault check with default settings, on full processors. It is one cause of bug 171.
- **How it showed.** `held` with an open pattern gave no answer for 5 to 17 s, while plain calls took 0.2 s.
- **Cause.** It made 64 calls in a row to find six claims.
- **Fix.** A page that has nothing after an empty shard asks all that follow, at once, whether they have any claim. It goes on at the first that has. The question is a `Held` with a `Max` of zero, which earlier leaders answer rightly too.
- **Cost.** A call to each later shard, for each page that begins at an empty one.
- **Tests.** `gateway.TestAListingOfClaimsPassesEmptyShardsAllAtOnce` went from 64 hops to 11. `leader.TestAListingOfNoClaimsSaysWhetherThereAreAny` has the question.
