# 1241. Python's `wait` succeeds when its space is emptied

- **Found by.** The tester of the fixes to files.
- **How it showed.** `space empty` threw a job away during a wait. Python's wait succeeded, while the command failed. In 0.4, HTTP's succeeded too.
- **Cause.** After `no_space`, both sent the wait again to the new space, since their ID might have been older than the request.
- **Fix.** They first count the pattern, which replaces an old ID without needing any other shard. The rest of the wait is bound to that ID, and fails with `no_space`, as in Go and the command.
- **Test.** `test_a_wait_fails_only_if_its_space_is_emptied_meanwhile` and `TestAWaitFailsOnlyIfItsSpaceIsEmptiedMeanwhile`.
- **Cost.** One count more for each wait than in 0.4.
