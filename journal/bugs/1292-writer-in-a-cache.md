# 1292. A compressed file is closed under a writer that a class or a cache holds

- **Found by.** A tester of the fixes of futures.
- **How it showed.** A valid file had 48 of 50 molecules.
- **Cause.** The fix of 1144 freed only the modules' variables.
- **Fix.** Python's own teardown frees the writers. The files are closed by an object in a module that is placed between the standard library's and all others, since Python empties them from last to first.
- **Failed.** Listing more places to empty did not end, and cost other finalizers their variables (1296). A native writer does not show among a file's referrers.
- **Test.** `test_a_writer_is_freed_before_its_file_is_closed_wherever_it_is_kept` and `test_a_compressed_file_costs_no_other_finalizer_its_constants`.
