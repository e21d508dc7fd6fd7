# 132. `space.table` in a job misses that process's earlier results

**Found by** a tester who followed the others' leads.

**How it showed.** Over a slow link, 7 of 8 tables lacked earlier scores.

**Cause.** `table` and `load` run a program, so the child never saw a call to hold back.

**Fix.** In a child, such a program starts only once the earlier finishes are stored and the unstarted jobs are back.

**Test.** Python's `test_a_job_s_table_has_the_results_of_its_process_s_earlier_jobs`.

**Cost.** A loop whose function calls `table` or `load` does not work ahead.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
