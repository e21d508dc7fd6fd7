# 1643. Calls repeat the draws of a subclass of `Random` with a state of its own

- **Found by.** The tester of the Python client.
- **How it showed.** Three calls gave one number, and none was refused.
- **Cause.** The fix of 1583 asked only `getstate`, but this class shows its state in `__reduce__`.
- **Fix.** Both are compared. Classes and functions in them count by name, so a local class still works.
- **Test.** `test_a_generator_with_a_state_of_its_own_is_watched`.
