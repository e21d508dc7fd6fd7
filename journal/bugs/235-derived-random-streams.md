# 235. Streams that a job derives from a seeded generator do not repeat

**Found by** the tester of the fixes of Python's workers.

**How it showed.** 0 of 40 results of `PCG64(seed).jumped(job)` equalled a plain loop's.

**Cause.** Bug 129's fix overwrote every generator, also those that only serve as a base, or that belong to one job.

**Fix.** A generator shows the program's state until its first draw, so copies and jumps repeat. The first process to draw from one of NumPy's goes on from that
state. A bit generator with no wrapper is left alone, and a job that draws from it fails once with the cause. See [the design](../python/python-children.md).

**Test.** Python's `test_streams_derived_from_the_program_s_generators_repeat`, `test_a_generator_for_each_job_repeats_once`,
`test_draws_from_a_bare_bit_generator_are_never_stored_twice`.

**Cost.** After each job, a look at the bit generators that have no wrapper. A `random.Random` for each job still does not repeat with several processes.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
