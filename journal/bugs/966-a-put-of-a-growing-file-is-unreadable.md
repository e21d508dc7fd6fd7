# 966. A put of a growing file is unreadable

- **Found by.** The tester of values.
- **How it showed.** A confirmed value was reported as damaged.
- **Cause.** Python went on after a short piece, and readers count pieces by the size.
- **Fix.** It stops at the first short piece, as Go does.
- **Test.** `test_a_file_that_grows_during_its_put_can_be_read`.
