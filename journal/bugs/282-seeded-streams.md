# 282. Jobs that seeded NumPy by `spawn`, `state` or `advance` did not repeat

- **Found by.** The tester of the later fixes of workers.
- **How it showed.** At most 1 of 40 results equalled a plain loop's.
- **Cause.** Children changed every seed sequence, and replaced bit generators with stand-ins, whether or not they were shared.
- **Fix.** A generator is left alone until a second process uses it. See [the design](../python/python-children.md#random-numbers).
- **Test.** `test_every_way_to_seed_from_the_job_repeats`, `test_no_way_to_draw_from_a_shared_generator_repeats`, `test_new_interpreters_keep_a_job_s_own_generator_and_part_a_shared_one`.
- **Cost.** A few system calls for each generator as `work` starts, and at its first use in a child.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
