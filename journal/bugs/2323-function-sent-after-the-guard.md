# 2323. A script that sent a function after its guard ran twice

- **Found by** a tester who wrote programs without sight of the design.
- **How it showed.** Its top ran in each child, although the manual says that such a script is never run again.
- **Cause.** Every line from the first guard on counted as guarded.
- **Fix.** Only the lines of a guard count.
- **Test.** `test_a_script_that_sends_a_function_after_its_guard_runs_once`.
