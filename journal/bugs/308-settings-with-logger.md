# 308. Children lost a context variable whose settings referred to a logger

- **Found by.** The tester of the fix of 305.
- **How it showed.** All 20 jobs computed with the variable's default, in silence.
- **Cause.** Anything with `close` counted as a connection, also a logger's handler.
- **Fix.** Only an open socket or pipe, or a native handle, counts, and loggers are not searched. A variable with a default other than `None` is always kept, a plain `threading.local` loses only the attribute, and each loss is logged. See [the design](../python/python-children.md#connections).
- **Test.** `test_settings_are_kept_whatever_they_refer_to`.
- **Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
