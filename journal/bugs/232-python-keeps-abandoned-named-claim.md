# 232. Python held an abandoned named claim for as long as it was connected

- **Found by** the tester of the fixes of takes.
- **How it showed.** A job whose named claim had been cancelled was still claimed after 75 s, with a lease of 1 s.
- **Cause.** The claim was kept for its retry, and nothing ended that.
- **Fix.** As in Go, if no caller has had or awaited the claim for a minute, the client reconnects without it, so that it runs out. A release would end the claim of another process that has repeated it.
- **Tests.** `test_a_named_claim_that_nobody_retries_is_left_to_run_out` and `test_a_named_claim_is_held_while_its_retry_reads_and_afterwards`.
- **Cost.** A timer for each named claim, and a new connection for each that is given up.
