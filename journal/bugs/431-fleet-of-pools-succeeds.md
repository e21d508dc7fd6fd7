# 431. A fleet of `jobs` loops that fed pools succeeded, though a fault had parked its last jobs

- **Found by.** The tester of the fix of 382.
- **How it showed.** Eight loops parked 30 healthy jobs, and all ended without an error.
- **Cause.** Such a loop asked only whether its own last 8 jobs were parked. Other loops also count what the fleet parks after their third failure.
- **Fix.** The loop never sees those failures, but a bag lists its parked jobs in the order of their parking. So it raises if its last 3 are parked, and 7 more after them in the same bag.
  At least 8 must have been parked while it ran, since equal jobs of an earlier batch may still be there.
- **Test.** Python's `test_a_loop_answers_for_what_the_fleet_parks_after_its_pool`.
- **Cost.** One count for each such loop, and a scan of the parked jobs at its end. These loops now share [392, and 293](293-last-jobs.md) if a fault costs each at most two jobs.
