# 1367. A call's alarm fails the next call

- **Found by.** The tester of the clients.
- **How it showed.** `time.sleep` raised another call's `TimeoutError`.
- **Cause.** Nothing cleared the timer.
- **Fix.** It is cleared after each call.
- **Test.** `test_a_call_leaves_nothing_in_its_process`.
