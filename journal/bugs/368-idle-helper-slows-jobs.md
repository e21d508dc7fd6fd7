# 368. One idle helper process made every later Python job wait 0.25 s

**Found by** the tester of the remaining fixes.

**How it showed.** A chain of 60 jobs took 16 s after one use of shared memory, against 0.5 s with 0.2.

**Cause.** Bug 321's fix took any live process of a child, such as Python's resource tracker, for a program of each job.

**Fix.** Only a job in which a program was collected waits in full. One that ran beside an uncollected process waits as long as recent jobs take, up to 0.25 s. The chain takes 1.0 s.

**Test.** Python's `test_jobs_beside_an_idle_helper_wait_only_briefly`.

**Cost.** A quick job whose lasting helper is signalled alone is covered only for that shorter time. A chain of jobs that really run programs still makes four steps a second.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
