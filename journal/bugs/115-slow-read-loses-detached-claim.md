# 115. A slow parameter lost a library's detached claim

**Found by** the tester of the core.

**How it showed.** With the parameter's shard stopped for two leases, `claim` returned a job whose finish was refused.

**Cause.** The libraries made the reads that the node had left to them, and nobody renewed the claim meanwhile.

**Fix.** Both renew detached claims three times a lease while they read. Go shares that code with HTTP.

**Tests.** `TestADetachedClaimIsRenewedWhileItsReadsAreMade`, and Python's `test_a_detached_claim_is_renewed_while_its_reads_are_made`.

**Cost.** Renewals, only while a read is slow or missing.
