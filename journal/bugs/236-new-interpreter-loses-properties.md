# 236. Molecules lose their properties after the fallback for Polars

**Found by** the tester of the fixes of Python's workers.

**How it showed.** 0 of 12 stored scores equalled a plain loop's.

**Cause.** RDKit pickles no properties by default, and warning filters did not travel.

**Fix.** Molecules are pickled with all properties and exact coordinates, and the filters are sent along.

**Test.** Python's `test_a_new_interpreter_has_whole_molecules_and_warning_filters`.

**Cost.** None. Other libraries' settings still do not reach a new interpreter.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
