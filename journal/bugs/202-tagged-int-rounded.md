# 202. A tagged int among floats was rounded

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** `{"int":"9007199254740993"}` in JSON Lines lost its last digit.
- **Cause.** Only untagged ints were checked against a float's precision.
- **Fix.** Both are, so the column is string.
- **Test.** `tabular.TestADecimalMarkIsNotGuessed`.
