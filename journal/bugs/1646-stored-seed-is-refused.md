# 1646. Calls that seed through a stored method are refused

- **Found by.** The tester of the Python client.
- **How it showed.** With `self.seed = self.generator.seed`, a `map` was refused once two children ran. So was one that called `bit_generator.__init__`.
- **Cause.** The fix of 1472 wraps the resets only after the function is loaded, so a child's first call held the bare method. `__init__` did not count as a reset.
- **Fix.** A generator's native reset is rebuilt by a function that wraps first. NumPy's `__init__` counts as a reset.
- **Limit.** [1648](1648-stored-seed-of-an-own-generator.md).
- **Test.** `test_a_childs_first_call_may_reset_by_a_stored_method_or_by_init`.
