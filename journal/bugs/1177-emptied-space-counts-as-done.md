# 1177. `--until-done` succeeds after `space empty`

- **Found by.** The tester of the operator's tools.
- **How it showed.** The worker exited with 0 and no job done, while `wait` failed.
- **Cause.** Its claim in the old space counted as a past of the new, empty one.
- **Fix.** A worker that lost a job with its space exits with 3. The first fix caused [1250](1250-old-workers-run-the-next-campaign.md).
- **Test.** `TestEmptyingASpaceDoesNotFinishItsCampaign`.
