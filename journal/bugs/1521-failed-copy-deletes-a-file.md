# 1521. A call that cannot be rebuilt deletes the program's temporary file

- **Found by.** The tester of the clients.
- **How it showed.** A refused future removed the file of the program's `NamedTemporaryFile`.
- **Cause.** Copies with finalizers were kept from being freed only at the end of a load that succeeded.
- **Fix.** A load that fails keeps those that it has made.
- **Test.** `test_a_call_that_cannot_be_rebuilt_runs_no_finalizer`.
