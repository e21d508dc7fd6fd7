# 3071. A call that has said `Later` cannot be cancelled

- **Found by.** A tester of Python's functions.
- **How it showed.** `cancel` returned false, and `shutdown(cancel_futures=True)` waited.
- **Cause.** It cancelled with a take, which sees no delayed tuple.
- **Fix.** It takes the delayed calls first.
- **Test.** `test_a_call_that_waits_out_its_delay_can_be_cancelled`.
