# 987. A table is cut short if SIGCHLD is ignored

- **Found by.** A tester of the other testers' leads.
- **How it showed.** `table` returned half its rows after the export had failed.
- **Cause.** Python gives the status 0 for a child that it could not wait for.
- **Fix.** The program prints a line after success, which the library requires if SIGCHLD is ignored or handled. Otherwise it is not required, so the program of 0.4 still works.
- **Test.** `test_a_table_that_fails_partway_raises_although_sigchld_is_ignored`.
