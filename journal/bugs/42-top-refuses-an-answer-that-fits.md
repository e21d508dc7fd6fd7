# 42. `top` refuses an answer that fits

**Found by** the reviewers of the request path and of storage.

**How it showed.** A `top` of five small tuples got `too_large`, because five worse ones of 1 MB were older.

**Cause.** The leader and the gateway judged the size of the best so far, and one shard's refusal ended the request.

**Fix.** Once its tuples are over the limit, `tuple.Best` keeps only the best few that are over it too, and the size is judged at the end. A shard's refusal carries those tuples, so that better ones from other shards can still replace them.

**Tests.** `leader.TestTopIsNotRefusedForLargeTuplesOutsideItsAnswer` and `gateway.TestTopIsNotRefusedForAShardWhoseLargeTuplesAreNotTheBest`.

**Cost.** A `top` that is too large is refused only after the whole search. A gateway of release 0.2 ignores the tuples in a refusal.
