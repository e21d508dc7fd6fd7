# 515. `space.work` hung if the program had used DuckDB

- **Found by** the reviewer of the clients.
- **How it showed.** After one query in the program, no job that made a query ended, and nothing was logged.
- **Cause.** A forked child lacks the threads of the program's libraries. Only Polars had a way round that.
- **Fix.** Children are [never forked](../python/python-new-interpreters.md).
- **Test.** Python's `test_a_library_with_threads_works_in_the_program_and_then_in_its_children`.
