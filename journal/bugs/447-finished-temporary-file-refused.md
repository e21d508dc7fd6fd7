# 447. `space.load` left out the last row of a finished temporary file again

- **Found by** the tester of the second round of fixes.
- **How it showed.** The call raised under `asyncio.wait_for`, in a pool of threads, or beside a thread that slept.
- **Cause.** The attempt at [436](436-half-a-row-of-a-temporary-file.md) took any thread in the program's own code for a writer.
- **Fix.** That attempt was undone.
- **Test.** Python's `test_a_temporary_file_loads_whole_from_a_pool`.
