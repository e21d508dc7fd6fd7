# 1027. `FinishAndTryClaim` blocks on a paused bag

- **Found by.** The tester of worker loops.
- **How it showed.** The call did not return while a paused job waited.
- **Cause.** It saw the job, timed out on the claim, and began again without a bound.
- **Fix.** It stops at a pause, and otherwise after 20 looks.
- **Test.** `TestFinishAndTryClaimDoesNotWaitForAPausedBag`.
