# 151. In an outage, SIGTERM ended a Python worker late or never

- **Found by.** The tester of the Python client, and one who followed the others' leads.
- **How it showed.** `space.work` took 22 s, and 4 of 20 workers that were logging never ended.
- **Cause.** Three waits followed each other. And the handler, which may interrupt `logging`, waited for a thread that needed its lock.
- **Fix.** Once the first wait has run out, the others last 0.2 s until something is answered. During the handler, warnings are kept for its own thread to log, and a close is awaited for 10 s at most.
- **Test.** Python's `test_the_waits_of_a_shutdown_in_an_outage_do_not_add_up`, `test_sigterm_inside_logging_ends_a_worker_that_has_something_to_log`.
- **Cost.** None.
