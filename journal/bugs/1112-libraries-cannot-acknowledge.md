# 1112. Named takes from a library close an empty space, with no way out

- **Found by.** The tester of the fixes to quotas.
- **How it showed.** After 135 named takes of 500 KB from Python, an empty space with a quota of 20 MiB refused every out. The error said to acknowledge the takes.
- **Cause.** The fix of 996 bounded what named takes keep, but gave `acknowledge` to HTTP alone.
- **Fix.** Go, both Python APIs and the command line have it too. The error names the call, and so does each manual where it offers IDs.
- **Test.** `TestAcknowledgeFreesANamedTake` in `test` and `cli`, and `test_acknowledge_frees_a_named_take`.
- **Cost.** The bound stays, so a program that never acknowledges still stops. A library cannot do it unasked, since any process may repeat a named take and is promised the same tuple. If the IDs are lost, the quota must be raised or the space emptied. The tester's case passes only with an `acknowledge` added after each take.
