# 436. `space.load` made a job of half a row of a temporary file

- **Found by** the tester of the fixes of moves and files.
- **How it showed.** While a thread wrote a `NamedTemporaryFile` in pieces, the score 123456 was loaded as 1234, and the call succeeded.
- **Cause.** The fix of 408 took every temporary file as finished, because a notebook always has other threads. It counted on the file's growth, which a buffered writer does not show.
- **Fix.** One rule for every file: it is finished unless another thread or task is running the program's own code, or has the file in a local variable. A notebook's own threads do neither. Under asyncio the check now runs on the caller's thread.
- **Test.** Python's `test_a_row_is_held_back_only_if_another_thread_may_be_writing_it`, which now has a temporary file too, and `test_a_temporary_file_loads_whole_while_it_is_open`, which has an idle thread.
- **Cost.** A program with a busy thread of its own must end its last line, and is told so. A library's thread that reaches the file only through an attribute is not seen.
