# 917. A timed-out claim reorders its bag

- **Found by.** A record of requests under faults.
- **How it showed.** A claim whose read was slow said that nothing had changed, but its job had gone to the back.
- **Cause.** Go and Python released the job, and returned the read's own error.
- **Fix.** Both wait a second longer for the read, return the job to the front before the call ends, and then say `outcome_unknown`, since a watch sees the job again. Go's `FinishAndClaim` returns its next job in the same way.
- **Test.** `TestAClaimWhoseReadFailsNeverSaysThatNothingChanged` and `test_a_claim_whose_read_times_out_hands_its_job_back`.
