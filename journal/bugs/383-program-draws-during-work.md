# 383. The program drew its first child's numbers while `work` ran

- **Found by.** A tester of the fixes of Python's children.
- **How it showed.** A thread that made jobs from a generator got the numbers that those jobs drew.
- **Cause.** Only children watched their generators, and the program moved its own only as `work` ended.
- **Fix.** While a loop runs, the program is one more process under the same rule. Where a stored method hides its draws, several children all seed anew, and a clash with a lone one raises `Invalid`. See [the design](../python/python-children.md#random-numbers).
- **Test.** `test_a_program_that_draws_during_work_shares_no_number`, `test_the_program_s_own_generator_is_as_without_work`, `test_draws_through_a_stored_method_differ_from_the_jobs_or_are_reported`.
- **Cost.** With 20,000 generators, `work` took 6 s in place of 2.5 s on a busy machine. The hooks are in the program too until its last loop ends.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
