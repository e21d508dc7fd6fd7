# 1041. A space over its quota looks healthy

- **Found by.** The tester of the dashboard.
- **How it showed.** The page advised starting a worker beside jobs that a quota held back. Neither it nor `status` named the quota.
- **Cause.** Only a bag that had had a claim showed its state, and nothing compared a space's size with its quota.
- **Fix.** `Space.QuotaAdvice` does, for `status` and for `/v1/spaces`, whose advice the page shows. Every bag shows what holds it back.
- **Test.** `TestAFullSpaceDoesNotLookHealthy`.
