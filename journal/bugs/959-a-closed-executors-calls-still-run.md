# 959. A closed executor's calls still run

- **Found by.** A tester of Python.
- **How it showed.** After Ctrl-C, old calls blocked the script's next run. A standing worker started calls after `close` had returned.
- **Cause.** The one `cancel` came before the executor's own worker had handed its calls back, and never reached those that other workers held ahead.
- **Fix.** The own worker is stopped first. An unnamed executor keeps a sign in the space until it closes. A worker drops a call whose sign is gone, and its outcome. Taking the calls back was turned down: by reading, a worker hears of that only at the finish, and an idle one would start them again.
- **Cost.** Each of a worker's children now connects, and reads the sign up to ten times a second. If it gets no answer, it runs the call.
- **Test.** `test_closing_withdraws_the_calls_of_the_executors_own_worker` and `test_a_worker_starts_no_call_of_a_closed_executor`.
