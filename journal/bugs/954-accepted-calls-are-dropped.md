# 954. Accepted calls are dropped

- **Found by.** A tester of Python.
- **How it showed.** At a quota, 100 of 300 named submits returned with nothing stored. A child process withdrew its calls as it ended.
- **Cause.** `submit` waited for the sending, but not for its success. A child runs no `atexit` handler.
- **Fix.** `submit` and `map` raise the refusal, and calls that are queued behind it are refused too, so no gap is left. A child waits as its parent does. Sending stays off the caller's thread, where Ctrl-C could part a record from its calls.
- **Test.** `test_a_named_submit_raises_unless_its_call_is_stored` and `test_a_child_process_waits_for_its_calls`.
