# 297. A seeded `random.Random` for each job did not repeat

- **Found by.** The tester of admitted remainders.
- **How it showed.** 0 of 20 results equalled a plain loop's.
- **Cause.** Each child seeded every `random.Random` anew.
- **Fix.** That of [282](282-seeded-streams.md).
- **Test.** `test_every_way_to_seed_from_the_job_repeats`.
- **Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
