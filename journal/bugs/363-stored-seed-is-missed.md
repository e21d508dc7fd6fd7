# 363. A job's call of a stored `seed` was overridden

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** With the program's own seed, only the first child gave a plain loop's numbers.
- **Cause.** The stored method skips the instance's hooks, and leaves the state unchanged.
- **Fix.** Children watch `seed` and `setstate` of the native base class too.
- **Test.** `test_a_job_may_seed_through_a_stored_method_with_the_program_s_seed`.
- **Cost.** Seeding in a child takes a few more calls.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
