# 165. A first token that was revoked under 0.1 spoiled later credentials

**Found by** the tester of the operator's tools.

**How it showed.** After an upgrade and new credentials, the new `worker.json` was refused as revoked.

**Cause.** A record of 0.1 lists no first tokens, and so hides all that have its name.

**Fix.** Just before it raises the cluster version, the catalog's leader dates such records, and they then spare first tokens that are made later. It orders all changes, so it overwrites none.
The first fix made them list the leader's first tokens instead, which caused [192](192-upgrade-brings-back-token.md).
Marking new first tokens as exempt was rejected: a revocation by the old program would then have done nothing to them, and said nothing.

**Tests.** `auth.TestADatedRevocationEndsEarlierCredentialsAndSparesLaterOnes` and `cluster.TestSettingsAreAmendedBeforeTheVersionRises`.

**Cost.** None. First tokens that such a record hides at the upgrade stay hidden, and credentials that 0.3 makes after it work.
