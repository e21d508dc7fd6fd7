# 490. A process that an executor's thread had forked did not hand back its jobs

- **Found by** the tester of clients and connectors. Release 0.2 keeps the claim too.
- **How it showed.** At its end the process printed "cannot join current thread", and its job lost a try.
- **Cause.** The library waits for the process's threads before it closes its clients. In such a child, the executor's exit handler tries to join the only thread, and raises.
- **Fix.** The clients are closed after that error too. The process still exits with 1, as it does without the library.
- **Test.** `test_a_process_that_an_executor_s_thread_has_forked_hands_back_its_job` in `test_stopping.py`.
- **Cost.** None.
