# 317. A generator function behind a counting decorator finished every job unrun

- **Found by.** The tester of the core.
- **How it showed.** 20 of 20 jobs were gone with no result, and the worker exited with 0.
- **Cause.** A returned generator was refused only if the job had no results at all, and the decorator added one.
- **Fix.** A returned generator that has not run to its end is always refused.
- **Test.** `test_a_wrapped_generator_function_finishes_no_job`.
- **Cost.** A function that stores its results and also returns a generator must stop returning it.
