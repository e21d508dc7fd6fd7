# 393. In a `jobs` loop, a finish that may not have run looked like a success

- **Found by.** The fixer of bug 171, by reading.
- **How it showed.** Behind a proxy that answered a finish with `outcome_unknown` and its repeat with `claim_lost`, `job.finish()` returned, although nothing was stored.
- **Cause.** The fix of bug 144 repeats a loop's finish, and took those two answers for an end either way. That suits a loop, but not the program's next line. It is [bug 377](377-lost-claim-looked-like-a-finish.md) by another road.
- **Fix.** The finish raises `OutcomeUnknown`, as in 0.2. A loop with `keep_going` goes on.
- **Test.** `test_a_finish_that_may_not_have_run_is_no_success`.
- **Cost.** None.
