# 1368. A call that restores TMPDIR leaves its temporary folder

- **Found by.** The tester of the clients.
- **How it showed.** The next call got a deleted folder.
- **Cause.** The fix of 1294 ran only if the environment had changed.
- **Fix.** It always runs.
- **Test.** `test_a_call_leaves_nothing_in_its_process`.
