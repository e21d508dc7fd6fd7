# 1177. `--until-done` succeeds after `space empty`

- **Found by.** The tester of the operator's tools.
- **How it showed.** The worker exited with 0 and no job done, while `wait` failed.
- **Cause.** Its claim in the old space counted as a past of the new, empty one.
- **Fix.** The watch for the end begins anew with the space, so the worker serves a new load, or reports that no job came.
- **Test.** `TestEmptyingASpaceDoesNotFinishItsCampaign`.
