# 192. An upgrade under other credentials brought a revoked token back

**Found by** the tester of the operator's tools.

**How it showed.** `worker` was revoked under 0.1. The cluster was upgraded with another `node.json`, and the revoked token worked once the first was back.

**Cause.** The first fix of [165](165-old-revocation.md) narrowed the record to the first tokens that the catalog's leader had at that moment.

**Fix.** First tokens carry their time of making, and the record gets a time by which it existed. It ends all that are older or have no time, whatever credentials the nodes have. A revocation that the program of 0.1 sends to a new node is dated as it arrives.

**Tests.** `auth.TestADatedRevocationEndsEarlierCredentialsAndSparesLaterOnes`. It replaces the test of narrowing.

**Cost.** The keys `made` in `node.json` and `hides_until` in a record. It trusts that the clock which made the credentials was not ahead by more than their age at the upgrade.
