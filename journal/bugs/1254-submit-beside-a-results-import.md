# 1254. `submit` fails while a result imports a library

- **Found by.** The tester of the clients.
- **How it showed.** It raised `AttributeError` once the first result with an array arrived.
- **Cause.** Reading a result imported NumPy on another thread, and the copy looked into the half-made module.
- **Fix.** A copy waits for the import of each library that it looks into.
- **A wrong fix.** Reading results under the lock of copies passed the test. A tester showed that it hung forked children, and a module that submits while it is imported (`test_submit_does_not_wait_for_a_result_that_is_being_read`).
- **Test.** `test_submit_works_while_a_result_imports_a_library`.
