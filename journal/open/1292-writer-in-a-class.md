# 1292. A compressed file is closed under a writer that a class holds

- **Found by.** A tester of the fixes of futures.
- **How it showed.** A valid file had 48 of 50 molecules.
- **Cause.** The fix of 1144 freed only the modules' variables.
- **Fix.** The attributes of the program's functions and plain classes are freed too.
- **Test.** `test_a_writer_in_a_class_is_freed_before_its_file_is_closed`.
- **Open.** A writer in `functools.cache`, a default argument or a class with a metaclass is still cut short. A finalizer that only the job's callable holds finds other objects than plain data emptied. Listing places does not end; free the writer by its referrers, or close files only after Python's own teardown.
