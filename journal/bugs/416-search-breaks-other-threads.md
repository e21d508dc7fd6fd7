# 416. `space.work` raised `SystemError` in another thread of the program

- **Found by.** The fixer of 383, with a thread that copied generators while loops started.
- **How it showed.** That thread died in `copy.deepcopy` with "bad argument to internal function".
- **Cause.** The search of the program's objects went through `itertools.tee`, whose first buffer was among those objects. That cycle held all of them until the next collection, and `tuple(generator)` cannot resize a tuple that another holds. Finalizers were suspected first, wrongly.
- **Fix.** The search fills one list, and empties it within the same native call.
- **Test.** `test_the_search_of_the_program_s_objects_keeps_none`.
- **Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
