# 436. `space.load` makes a job of half a row of a temporary file

- **Found by** the tester of the fixes of moves and files.
- **How it shows.** While a thread writes a `NamedTemporaryFile` in pieces, the score 123456 is loaded as 1234, and the call succeeds. Release 0.2 does the same.
- **Cause.** The fix of 408 takes every temporary file as finished, since it cannot be closed first and a notebook always has other threads. A buffered writer does not show as growth.
- **The attempt, which was undone.** A file counted as finished unless another thread or task was in the program's own code, or had the file in a local variable. The case passed, but that caused
  [446](../bugs/446-callback-writes-half-a-row.md) and [447](../bugs/447-finished-temporary-file-refused.md). My wrong guess was that such a thread is at work. It is often the caller itself, waiting for this very load.
- **Why it stays.** A thread that has written `2,CC` and waits may have finished, or may go on with `N`. Its stack and its file look the same. A second flush would catch only a writer that never pauses.
  One of the two must be served wrongly, and a finished file without a last line end is by far the commoner.
