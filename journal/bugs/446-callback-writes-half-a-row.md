# 446. Under asyncio, `space.load` flushed half a row that a callback was writing

- **Found by** the tester of the second round of fixes.
- **How it showed.** An `asyncio.Protocol` wrote to an ordinary file, and a load of it made a job of half a row.
- **Cause.** The attempt at [436](436-half-a-row-of-a-temporary-file.md) looked for writers among threads and tasks, and an event loop's callbacks are neither.
- **Fix.** That attempt was undone. Under asyncio, an ordinary open file never counts as finished.
- **Test.** Python's `test_under_asyncio_an_open_files_last_row_is_held_back`.
