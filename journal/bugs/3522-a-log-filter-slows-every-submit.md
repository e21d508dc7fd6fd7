# 3522. A log filter slows every `submit`

- **Found by.** A tester of the fix of 3408.
- **How it showed.** With a filter that reads a table of 20,000 rows, a `submit` took 97 ms in place of 0.1 ms.
- **Cause.** Each `submit` digests all that the hooks reach, object by object, to see whether the program has changed them.
- **Fix, in part.** A table of plain values is pickled and hashed in one go, and sets are not sorted. That `submit` takes 4 ms.
- **Left.** The time still grows with the table, and rows that are objects are as slow as before. Python does not tell of a change in place, and any library may log, so skipping the check would bring the wrong lines of 3408 back. A full fix has the child ask for the hooks' state when a job first logs, which is too late to get the state of the `submit`, or traps the parts of a table that the filter is not expected to read.
- **Test.** `test_a_submit_does_not_walk_the_plain_tables_of_a_filter`, and the case `3522_log_filter_slows_every_submit.py` for what is left.
