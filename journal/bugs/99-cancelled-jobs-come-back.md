# 99. Cancelled jobs came back after a repeated `cancel` had left none

- **Found by** the tester of the core.
- **How it showed.** A `cancel` in Go or over HTTP ended with `outcome_unknown`, and a repeat removed the rest. When the network healed, about 33,000 jobs were waiting again.
- **Cause.** A cancel is a plain `inp`, and the session put back whatever an abandoned `inp` had won.
- **Fix.** `Request.Discard` marks the takes of Go's `Cancel`, of HTTP's and the command line's `cancel`, and of dropping parked jobs. Those are never undone. Nor is a take from any other area than the waiting one, such as the removal of a load's marker.
- **Tests.** `TestACancelThatWasCutOffIsNotUndone`, and `TestADiscardingTakeIsNeverPutBack` in `session`.
- **Cost.** None. The mark is not sent.
