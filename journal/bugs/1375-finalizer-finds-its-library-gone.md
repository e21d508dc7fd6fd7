# 1375. A writer's finalizer finds NumPy torn down

- **Found by.** The tester of the fixes to clients.
- **How it showed.** A valid gzip file had none of its 50 rows.
- **Cause.** The fix of 1292 freed the program's variables only during Python's teardown.
- **Fix.** At its exit, a child with a compressed file lets go of the program's modules and collects them.
- **Test.** `test_a_finalizer_that_writes_a_compressed_file_can_use_libraries`.
