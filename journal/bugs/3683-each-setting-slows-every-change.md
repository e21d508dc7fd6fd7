# 3683. Each space with a setting made every change of the catalog dearer

**Found by** a tester at the system's limits, as a lead.

**How it showed.** Beside 2,000 spaces with a quota and a rate, making one more took 1.15 s of the three nodes' time.

**Cause.** For each version of the catalog, each shard's leader compared every policy, and listed every bag twice. A new quota also made each shard send a whole booking.

**Fix.** A node works out once which policies have changed, and which bags concern their homes (`topology/changes.go`). A `Rebooking` may add and remove a quota. The same space now takes 0.26 s, in one run each on busy cores.

**Tests.** `TestOnlyThePoliciesThatDifferHaveChanged` is of the new list, and so could not fail before. `TestUnusedQuotasCostNothingAndStayExact` ends a quota and sets it again.

**What is left.** Each node still receives and indexes the whole catalog for each change. Each shard also keeps every policy, so 4,000 spaces with a quota and a rate took about 420 MB of each node's heap. On nodes of 1 GiB, one more such space then took 1.2 s. Those nodes were idle at 0.14 cores against 0.12, and a scrape was whole in 0.7 s.
