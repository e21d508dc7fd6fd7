# 956. Futures outlast their calls

- **Found by.** A reading of the journal, and a tester of Python.
- **How it showed.** Futures never ended after `shardline cancel` or `space empty`.
- **Cause.** Nothing looked for vanished calls, and a blocked take moved to the new space.
- **Fix.** An executor's connection keeps its space's ID. After 3 s without an outcome, it asks whether any call is left, and if none is, cancels the futures that have no outcome. The collector also waits out overload.
- **Cost.** One more read for each batch of outcomes. A blocked take could have won an outcome that the check would miss.
- **Test.** `test_a_future_is_cancelled_if_an_operator_removes_its_call`, `test_emptying_the_space_breaks_an_executor_that_has_had_results` and `test_every_future_ends_despite_trouble`.
