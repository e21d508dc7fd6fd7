# 41. A named claim accepted a retry with another lease

- **Found by** the reviewer of the request path.
- **How it showed.** A claim with a lease of 1 s was repeated with 600 s and succeeded. Its finish 3 s later got `claim_lost`.
- **Cause.** The digest of a named request left out the lease, `Interrupted` and `Alone`.
- **Fix.** From cluster version 3 it covers them, with the lease's defaults filled in, and without `Shared` and `Ahead`, which a library chooses. After a mismatch, the gateway tries each digest that another version would have recorded.
- **Tests.** `TestANamedClaimMustRepeatItsLease` and `TestTheDigestsOfEarlierReleasesAreStillTried` in `gateway`.
- **Cost.** A true mismatch of a claim takes one more round. A claim that was recorded before version 3 still accepts any lease.
