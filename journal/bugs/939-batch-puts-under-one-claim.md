# 939. `ClaimOf` in a batch loses values

- **Found by.** The tester who followed the others' leads.
- **How it showed.** When a batch's first job failed, the values of all its finished jobs were gone.
- **Cause.** `ClaimOf` returned the first job's claim.
- **Fix.** It returns nil in a batch.
- **Test.** `TestABatchHasNoClaimOfItsOwn`.
