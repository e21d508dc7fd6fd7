# 1193. A call leaves its state to another executor

- **Found by.** A tester of the clients.
- **How it showed.** One call's folder, environment and `decimal` precision reached another executor's call.
- **Cause.** A child restored nothing between calls.
- **Fix.** `Surroundings` restores the first two after each call, and sets every known setting before the next.
- **Test.** `test_a_call_leaves_nothing_in_its_process`.
