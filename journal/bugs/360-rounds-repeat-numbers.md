# 360. Later rounds of `space.work` repeated the first round's random numbers

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** Three rounds had 22 different numbers among 60, if the program drew one between them.
- **Cause.** A changed state passed for a new seed, though it was one step along the stream that a child had used.
- **Fix.** When `work` ends, the program moves each generator that two jobs have used. After a single job, the next loop checks whether the state lies on the old stream. See [the design](../python/python-children.md#random-numbers).
- **Test.** `test_rounds_repeat_no_number_though_the_program_draws_between_them`, `test_draws_from_a_bare_bit_generator_are_never_stored_twice`.
- **Cost.** The program keeps a copy of each generator's state. A generator whose method is stored in a variable is hashed after each job, until two have used it.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
