# 114. Python's `cancel` skipped delayed jobs just after an upgrade

- **Found by.** The tester of the operator's tools.
- **How it showed.** An idle client cancelled 1 of 10 jobs, and raised nothing.
- **Cause.** The engine refused the step for delayed tuples by the version that it had last heard, and `cancel` takes that refusal to mean that there are none.
- **Fix.** The engine pings before it refuses any call for its version, as the Go library does.
- **Test.** `test_cancel_asks_for_the_version_before_it_skips_delayed_jobs`.
