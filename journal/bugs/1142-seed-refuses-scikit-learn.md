# 1142. A seed refuses scikit-learn's calls

- **Found by.** A tester of the fixes to Python.
- **How it showed.** After `numpy.random.seed(42)`, `cross_val_score(SVC())` raised `Invalid`.
- **Cause.** The fix of 1194 refused every draw, also one in a library's function.
- **Fix.** Each call gets a seed from the generator's state and a count of calls. Runs repeat, but do not give a plain loop's numbers. The first case of 1194 asked for those or a refusal, and no longer holds.
- **Test.** `test_the_calls_of_a_seeded_program_draw_different_numbers_that_repeat`.
