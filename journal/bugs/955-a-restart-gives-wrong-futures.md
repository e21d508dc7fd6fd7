# 955. A restart gives wrong futures

- **Found by.** A tester of Python.
- **How it showed.** `futures` was empty after a failed listing, and results whose class was defined later became errors.
- **Cause.** Nothing looked at the failure, and outcomes were unpickled at once.
- **Fix.** `futures` raises. An earlier program's outcome is unpickled when it is asked for, and again if that fails.
- **Test.** `test_futures_raises_if_the_earlier_calls_could_not_be_listed` and `test_an_earlier_result_is_read_once_its_class_exists`.
