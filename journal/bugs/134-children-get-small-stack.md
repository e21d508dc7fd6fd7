# 134. Under `ulimit -s unlimited`, children get a small stack

**Found by** a trial of other systems' public bug reports, and the tester of the Python client.

**How it showed.** Healthy jobs died of SIGSEGV and were parked.

**Cause.** A child ran on a copy of the supervisor thread's stack, which is 2 MiB when there is no limit.

**Fix.** Children come from a template that the caller's thread forks. See [the design](../python/python-children.md).

**Test.** Python's `test_children_have_the_program_s_stack`, `test_openmp_works_in_the_program_and_then_in_its_children`.

**Cost.** With an old `libgomp`, each parallel region in a child starts its threads anew.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
