# 1102. A dropped write hides returned scores

- **Found by.** A tester of the clients.
- **How it showed.** As in bug 923, if the failed job wrote before it failed.
- **Cause.** That write counted, though it is dropped.
- **Fix.** Only the writes of the other jobs count.
- **Test.** `test_a_failed_job_does_not_hide_returned_scores`.
