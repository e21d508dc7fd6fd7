# 474. A job that was pickled after its loop had moved on was failed as skipped

- **Found by** the fixer of bug 454, by reading, and then shown by a test against a real node.
- **How it showed.** A loop gave its last job to another thread, which pickled it a moment later, as a pool's thread does. One lease later the job was failed as dropped, and the copy's finish got `ClaimLost`.
- **Cause.** `HandOver.note_return` asked whether the job had been passed on only when the loop came back, and not when it decided the job's fate.
- **Fix.** It asks at both times.
- **Test.** `test_a_job_that_is_pickled_after_its_loop_has_moved_on_stays_claimed` in `test_loops.py`.
- **Cost.** None.
