# 1254. `submit` fails while a result imports a library

- **Found by.** The tester of the clients.
- **How it showed.** It raised `AttributeError` once the first result with an array arrived.
- **Cause.** Reading a result imported NumPy on another thread, and the copy looked into the half-made module.
- **Fix.** Results are read under the lock that copies take.
- **Not covered.** A thread of the program itself that imports such a library during a `submit`.
- **Test.** `test_submit_works_while_a_result_imports_a_library`.
