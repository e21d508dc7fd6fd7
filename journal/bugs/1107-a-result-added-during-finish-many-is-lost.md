# 1107. A result added during finish_many is lost

- **Found by.** A tester of the clients.
- **How it showed.** `job.out` was accepted while the finish was on its way, and never stored.
- **Cause.** Only the merged copy of the results was marked as sent.
- **Fix.** The jobs are marked as their results are copied. A lost claim opens them again.
- **Test.** `test_a_result_is_refused_while_the_finish_is_on_its_way`.
