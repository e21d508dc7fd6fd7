# 1148. `map` over a list that its function reads is quadratic

- **Found by.** A tester of the fixes to Python.
- **How it showed.** 1,200 small items took 6.6 s to submit.
- **Cause.** The function was copied again for every argument that it held too.
- **Fix.** That never happens for a plain collection. For an iterator it happens once, and then only if the argument's fingerprint has changed.
- **Test.** `test_map_copies_its_function_again_only_for_an_argument_that_has_changed`.
