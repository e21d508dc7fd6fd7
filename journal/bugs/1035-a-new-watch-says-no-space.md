# 1035. A new watch says no space

- **Found by.** A tester of Python.
- **How it showed.** After `space empty`, a new watch raised `NoSpace`.
- **Cause.** No request with the key `cursor` looked the name up again.
- **Fix.** A watch does, since the node refuses a cursor from another space by itself.
- **Test.** `test_a_watch_begins_in_the_space_that_has_the_name_now`.
