# 1144. A gzip file is closed under its writer

- **Found by.** A tester of the fixes to Python.
- **How it showed.** A global `SDWriter` left a valid file with 48 of 50 molecules.
- **Cause.** A child dropped only `job.state` before it closed compressed files.
- **Fix.** It also empties the program's variables, those with finalizers first.
- **Test.** `test_a_global_writer_ends_before_its_compressed_file`.
