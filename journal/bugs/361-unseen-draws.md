# 361. Children drew the same numbers through `super()`, SciPy's samplers and jumps

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** Four processes gave 6 different numbers among 24.
- **Cause.** `super().random()` skips the instance's hooks, and a sampler draws through a native pointer. A jump of a generator's own state passed for a new seed.
- **Fix.** Children hook `random.Random` itself if the program has an instance of a subclass, and a sampler's `rvs`. A generator that a job has jumped stays watched when its state is set.
- **Test.** `test_no_way_to_draw_from_a_shared_generator_repeats`, `test_samplers_that_take_no_lock_part_only_a_shared_generator`. The second has a stand-in for SciPy; the real one was run once.
- **Cost.** In a program with such a subclass, each draw of a `random.Random` in a child takes two more calls.
