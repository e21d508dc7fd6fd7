# 1372. `try_claim` without a time-out fails in an outage

- **Found by.** The tester of the operator's tools.
- **How it showed.** 5 of 16 polling threads raised `OutcomeUnknown`.
- **Cause.** Its brief claim has a time-out of its own, and only `Timeout` was caught.
- **Fix.** It probes again while its caller has time.
- **Test.** `test_try_claim_outlasts_an_outage_that_begins_after_its_probe`.
