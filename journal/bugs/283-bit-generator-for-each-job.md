# 283. With a bit generator for each job, every job failed

- **Found by.** The tester of the later fixes of workers.
- **How it showed.** 0 of 40 jobs were done, and the worker stopped as broken.
- **Cause.** A job failed if it drew from any bit generator that had no wrapper.
- **Fix.** That of [282](282-seeded-streams.md), which watches the bit generator itself. The check after each job is gone.
- **Test.** `test_every_way_to_seed_from_the_job_repeats`.
- **Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
