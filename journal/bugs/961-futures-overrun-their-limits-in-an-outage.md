# 961. Futures overrun their limits in an outage

- **Found by.** A tester of Python.
- **How it showed.** `cancel` froze an event loop, `map` and `eval` ignored their time-outs, and SIGTERM did not end the program.
- **Cause.** Each made requests without a time-out.
- **Fix.** The sender withdraws calls, in bulk if all are unwanted. asyncio, `map` and joblib do not wait for it, and `cancel` waits 5 s for an answer. Leaving stops at its first unanswered request. `eval` passes its time-out to its puts, and deletes them if it wrote nothing.
- **Test.** `test_in_an_outage_calls_are_withdrawn_in_the_background`, `test_an_outage_does_not_hold_up_a_close` and `test_a_write_that_is_given_up_in_an_outage_is_never_sent`.
