# 1257. A finalizer sees the script's variables as `None`

- **Found by.** The tester of the clients.
- **How it showed.** A writer of a compressed file wrote `null` for a global list.
- **Cause.** A child's exit empties the program's variables to free such writers, and emptied the list first.
- **Fix.** Variables from which a finalizer can be reached are emptied before the others. Keeping only plain data, the first fix, missed a `Namespace`.
- **Test.** `test_a_writers_finalizer_sees_the_programs_plain_variables`.
