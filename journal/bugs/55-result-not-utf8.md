# 55. `work` panicked on a result that was not UTF-8

**Found by** the reviewer of the clients.

**How it showed.** One Latin-1 byte between tabs ended the worker with `panic: tuple: unchecked data`.

**Cause.** Tab-separated cells were checked for size, but not for UTF-8.

**Fix.** Both ways of reading cells go through `encodeFields`, which checks their values. The try fails with the field's number.

**Tests.** `worker.TestTextThatIsNotUTF8FailsTheTry`.

**Cost.** None.
