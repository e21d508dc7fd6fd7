# 951. One worker with an unusable cache fails most calls for good

- **Found by.** A reading of other systems' bug reports.
- **How it showed.** 58 of 60 calls ended with that worker's `OSError`, although their function never ran.
- **Cause.** Any error of fetching or unpacking became the outcome.
- **Fix.** Such an error fails the try, and so does another version of Python.
- **Test.** `test_an_error_before_the_function_starts_is_not_its_outcome` and `test_a_worker_with_another_python_fails_the_try`.
