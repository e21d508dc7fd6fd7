# 436. `space.load` makes a job of half a row of a temporary file

- **Found by** the tester of the fixes of moves and files.
- **How it shows.** While a thread writes a `NamedTemporaryFile` in pieces, the score 123456 is loaded as 1234, and the call succeeds. Release 0.2 does the same.
- **Cause.** The fix of 408 takes every temporary file as finished, since it cannot be closed first and a notebook always has other threads. A buffered writer does not show as growth.
- **The attempt, which was undone.** A file counted as finished unless another thread or task was in the program's own code, or had the file in a local variable. The case passed, but that caused
  [446](446-callback-writes-half-a-row.md) and [447](447-finished-temporary-file-refused.md). My wrong guess was that such a thread is at work. It is often the caller itself, waiting for this very load.
- **Why no guess works.** A thread that has written `2,CC` and waits may have finished, or may go on with `N`. Its stack and its file look the same. A second flush would catch only a writer that never pauses.
- **Fix.** The caller says which it is. `space.load(file)` declares the file finished. Given a name, a temporary file is treated as any other, and the refusal says to pass the file.
- **Test.** Python's `test_half_a_row_of_a_temporary_file_is_no_job`.
- **Cost.** A program with threads, such as a notebook, that loads an open temporary file with no last line end by its name must pass the file instead.
