# 1167. A user's pattern takes an executor's sign

- **Found by.** A tester of the fixes of futures.
- **How it showed.** A take of `(str, str, bytes)` cancelled all of an executor's calls.
- **Cause.** Bug 959's fix keeps a tuple of that shape while the executor is open.
- **Fix.** It has the shape of a call.
- **Test.** `test_an_open_executor_has_no_tuple_of_a_common_shape`.
