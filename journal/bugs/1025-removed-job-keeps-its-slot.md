# 1025. A removed job waits for its read for ever

- **Found by.** The tester of worker loops.
- **How it showed.** The slot never ran another job.
- **Cause.** The wait never looked at its claim.
- **Fix.** It does so every 10 s, and at growing intervals in Python's `jobs`.
- **Test.** `TestARemovedJobStopsWaitingForItsRead` and `test_a_removed_job_stops_waiting_for_its_read`.
