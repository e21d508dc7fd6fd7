# 3690. A job started after its claim had run out during a read

- **Found by** a reader of the shared rereads, as a lead. Its fixer reproduced it.
- **How it showed.** A worker was cut off for longer than its lease while it repeated a job's reads. Another worker got the job, and the first started it too once it was back. Its result was refused, so the job still counted once.
- **Cause.** A claim was checked before the wait for reads, and every 10 s during a job's own read, but never at the end. The reply could come before the news of the loss. Python's `jobs` had the same gap, and hears no such news.
- **Fix.** A job whose wait may have outlasted its lease first renews its claim. In Go that is a wait of most of a lease with a new connection, or of a whole lease, so slow replies in an overload add few requests. In Python it is half a lease.
- **Tests.** `TestAJobWhoseClaimRanOutDuringItsRereadDoesNotStart` in `test`, and `test_a_job_whose_claim_went_during_a_long_read_does_not_start`.
