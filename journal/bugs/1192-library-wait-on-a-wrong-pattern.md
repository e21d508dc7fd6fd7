# 1192. A library's `wait` succeeds on a wrong pattern

- **Found by.** The tester of clients.
- **How it showed.** Python's and HTTP's `wait` returned at once for a misspelt name, or for a float in place of an int, while jobs were waiting. So did Go's.
- **Cause.** The fix of [500](500-wait-on-a-misspelt-name.md) covered only the command.
- **Fix.** Go, HTTP and the command share `AwaitCampaign`, and Python follows it. For up to three numbers, the search for the other kind of number names each bag, so that a `wait` does not need every shard.
- **Test.** `TestAWaitThatMissesItsJobsFails` in `test` and `httpapi`, and `test_a_wait_that_misses_its_jobs_fails`.
- **Failed attempt.** With the scans of the command alone, waits on open patterns took over 11 s in the fault check. They now count first, and all at once.
- **Cost.** A `wait` for an empty batch takes 30 s and fails, which the changelog says. One that begins after its campaign's end fails with `PastUnknown` if the shard keeps no tally of its bag. Each `wait` makes a few more counts, and waits for the shards of the bags with the other kind of number.
