# 1145. A setter of logs or display refuses a call

- **Found by.** A tester of the fixes to Python.
- **How it showed.** `polars.Config.set_tbl_rows(20)` refused `submit(len, frame)`.
- **Cause.** The fix of 945 refused every library in which the program had called a setter.
- **Fix.** Calls get the formats of Polars's tables, and are not refused for those, for verbosity or for seaborn's theme. DuckDB is not refused if the call's source names only `connect`. Other setters still refuse, since they may change results.
- **Test.** `test_setters_that_a_call_does_not_miss_do_not_refuse_it`.
