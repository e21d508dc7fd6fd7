# 361. Children whose jobs jump a generator in place draw the same numbers

Jobs that run `bits.state = bits.jumped().state` and then draw get the same numbers in every child, as in 0.2. The tester of the Python client's fixes found it. Bug 394 was the same on NumPy 2.5, and is open again with it.

Two other roads of 361 stay closed: draws through `super()`, and SciPy's samplers. Children hook `random.Random` itself if the program has an instance of a subclass, and a sampler's `rvs`.
See `test_no_way_to_draw_from_a_shared_generator_repeats` and `test_samplers_that_take_no_lock_part_only_a_shared_generator`.

| Attempt | Outcome |
|---|---|
| Take a draw after a jump for one from the shared stream | Built, and undone. It spoiled jobs that jump by their own number and restore the state ([395](../bugs/395-jump-spoils-a-seed.md)). Until the job ends, the two look the same. |
| Judge the job at its end, and run it again | Built, and undone: see [396](396-restored-state-repeats.md). |
