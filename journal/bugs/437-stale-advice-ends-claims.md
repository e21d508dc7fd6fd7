# 437. In a partition, a worker that had just got a job followed stale advice, and lost its claim

- **Found by.** The tester of the fixes around partitions.
- **How it showed.** Six nodes were split three and three. Of 40 idle Python workers that then got a job each, 9 to 15 got `ClaimLost`.
- **Cause.** The first fix of [417](417-clients-linger-on-the-wrong-side.md) advised a waiting client to cross the partition. Advice belongs to no request, so a worker followed it even after its open claim had been granted on this side.
- **Fix.** That advice is gone. A check in the libraries would have left those of 0.2, which follow advice too. None of the 40 now loses its claim.
- **Test.** `sim.TestNoClientIsAdvisedToCrossAPartition`.
- **Cost.** A client spends 1.5 s on each node of the wrong side again, as in 0.2. 417 was later fixed in another way.
