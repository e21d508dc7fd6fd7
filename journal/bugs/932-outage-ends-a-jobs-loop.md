# 932. An outage ends a `jobs` loop as idle

- **Found by.** The tester of Python.
- **How it showed.** Forked workers exited with 0 and no job done.
- **Cause.** A claim that waited for its space's ID timed out unsent, and the loop took that for the cluster's word.
- **Fix.** Only a time-out that the cluster has answered means idle.
- **Test.** `test_a_claim_that_waits_for_its_space_is_not_idle`.
