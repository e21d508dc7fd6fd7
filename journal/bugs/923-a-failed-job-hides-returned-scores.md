# 923. A failed job hides returned scores

- **Found by.** A trial as a chemist.
- **How it showed.** A batch that failed one job and returned its scores finished the others with no result.
- **Cause.** A `fail` counted as a write.
- **Fix.** It counts only if all the jobs have failed.
- **Test.** `test_a_failed_job_does_not_hide_returned_scores`.
