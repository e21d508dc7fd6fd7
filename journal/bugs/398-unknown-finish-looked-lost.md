# 398. `on_finish` heard of a lost claim, though the results were stored

- **Found by.** A review of the Python client's code.
- **How it showed.** Behind a proxy that replaced a stored finish's reply with `outcome_unknown`, `on_finish` got `ClaimLost`, which says that nothing was stored.
- **Cause.** The repeat found the claim ended by the first attempt. Only the finish of a `jobs` loop remembered the earlier outcome ([393](393-unknown-finish-looked-like-a-success.md)).
- **Fix.** `insist` notes an unknown outcome in a `Doubt`, which both loops ask. A batch hands its own to the finishes that it repeats one by one. `on_finish` gets `OutcomeUnknown`, and the loop goes on.
- **Test.** `test_on_finish_is_not_told_that_stored_results_were_lost`.
- **Cost.** One small object for each request.
