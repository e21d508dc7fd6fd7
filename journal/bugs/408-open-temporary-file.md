# 408. `space.load` left out the last row of a temporary file that its caller still had open

- **Found by.** The tester of clients and connectors.
- **How it showed.** A flushed `NamedTemporaryFile` without a last line end lost that row, and the call raised. Closing the file would have deleted it.
- **Cause.** Bug 120's fix took every descriptor that is open for writing for a writer in the middle of a row.
- **Fix.** Python's `load` flushes the caller's own files at that path, and tells the command to pass over its process. It does so for a temporary file, and for any file if the program has no other thread that could be writing (`_own_files.py`). What that leaves is [436](436-half-a-row-of-a-temporary-file.md). A row of JSON Lines that parses is whole, whoever has the file open.
  Passing over the command's parent was rejected: from outside, a parent that is half way through a row (bug 226) looks the same. A gzip trailer proves nothing, since `bgzip` ends its members inside rows.
- **Test.** Python's `test_a_temporary_file_loads_whole_while_it_is_open` and `test_a_row_is_held_back_only_if_another_thread_may_be_writing_it`, and `tabular.TestAClosedRowOfJSONIsEnded`.
- **Cost.** A walk over the program's objects, only if it has the file open for writing. A program that runs the command itself must end its last line, which the changelog lists.
