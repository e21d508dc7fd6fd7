# 130. On Python 3.14, a progress bar makes children compute with the wrong variables

**Found by** the tester of the Python client.

**How it showed.** All results were for the module's default receptor, and not the one that the main block had chosen.

**Cause.** The first use of `multiprocessing` fixes its default start method, which is now `forkserver`. That was taken for the program's choice.

**Fix.** On Linux, only `spawn` counts as a choice.

**Test.** Python's `test_python_s_own_default_start_method_does_not_hide_the_program_s_variables`.

**Cost.** A program that chose `forkserver` gets forked children.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
