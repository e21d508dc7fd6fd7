# 1100. A row stores its keys

- **Found by.** The tester of the clients.
- **How it showed.** `finish_many` stored a `UserDict`'s keys as the result.
- **Cause.** Rows refused only `dict` and `set`.
- **Fix.** Rows share the rule of bug 922.
- **Test.** `test_a_row_never_stores_its_labels`.
