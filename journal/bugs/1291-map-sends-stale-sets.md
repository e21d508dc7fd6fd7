# 1291. `map` sends a stale set or class

- **Found by.** A tester of the fixes of futures.
- **How it showed.** A generator changed one and yielded it. If the function held it too, calls got its earlier state.
- **Cause.** The fix of 1148 looked for changes only in the objects of the pickle's memo, which lacks sets, and took classes for constant.
- **Fix.** Sets and the program's classes and functions have fingerprints too. An attribute of an enum's member is still missed.
- **Test.** `test_map_sends_a_set_or_a_class_as_it_was_yielded`.
