# 1292. A compressed file is closed under a writer that a class holds

- **Found by.** A tester of the fixes of futures.
- **How it showed.** A valid file had 48 of 50 molecules.
- **Cause.** The fix of 1144 freed only the modules' variables.
- **Fix.** The attributes of the program's functions and plain classes are freed too.
- **Test.** `test_a_writer_in_a_class_is_freed_before_its_file_is_closed`.
