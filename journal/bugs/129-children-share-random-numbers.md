# 129. Children all draw the same random numbers

**Found by** a trial of other systems' public bug reports.

**How it showed.** 400 jobs in eight processes drew 50 different numbers from NumPy.

**Cause.** Every child began with a copy of the program's generators.

**Fix.** Each child seeds all generators of NumPy and `random`, RDKit's, and PyTorch's default one. Only a program's first lone child goes on from their states.
See [the design](../python/python-children.md).

**Test.** Python's `test_children_draw_different_numbers`, `test_a_lone_child_goes_on_with_a_seeded_generator_and_no_other_repeats_it`.

**Cost.** One pass over the program's objects as `work` starts, about 0.35 s a million on a busy machine.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
