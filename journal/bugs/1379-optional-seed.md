# 1379. A method that may seed is judged by its name

- **Found by.** The tester of the fixes to clients.
- **How it showed.** `run(seed=None)` repeated its numbers, and `run(5)` used up the one draw that is allowed.
- **Cause.** The fix of 1364 excused a function that merely names `seed`, and only in repeated calls.
- **Fix.** Such functions are traced until they reach that name, for at most 20,000 steps. A call that has not drawn by then is excused.
- **Later.** [1472](1472-late-draws-repeat.md) replaced that trace.
- **Test.** `test_only_a_call_that_resets_its_generator_may_share_it`.
