# 1700. A copy drops private settings that hold a connection

The tester of the fix to [1682](1682-private-connection-is-replaced.md) found this. That fix leaves out a private attribute if any part of it cannot be sent, so a call saw its constructor's default. Leaving it out only if it is itself unsendable passed both cases, but came too late for the full tests.

The same fix pickles each private attribute on trial, so 400 nodes that name their parents take 2.9 s in place of 0.06 s (1701, which has no case).

## The fix

It ended with [the copier](../python/import-and-compare.md). The object is imported, or pickled with all its attributes, or refused. The test is the row "a private table with a connection" of `test_copies_agree.py`.
