# 394. On NumPy 2.5 and later, children that jumped a shared generator drew the same numbers

- **Found by.** The tester of the later fixes of Python's children.
- **How it showed.** Twelve jobs that set `bits.state = bits.jumped().state` drew three different numbers.
- **Cause.** Those releases take the generator's lock to set its state. The guard took that for a draw and seeded anew, and the setter then overwrote the new seed.
- **Fix.** Setting a state counts as no draw, like reading one.
- **Test.** `test_no_way_to_draw_from_a_shared_generator_repeats`, which failed on Python 3.14 with NumPy 2.6.0. Python 3.11 gets NumPy 2.4, where it passes either way.
- **Cost.** None.
