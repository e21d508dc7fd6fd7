# 1154. One apostrophe makes all columns text

- **Found by.** The tester of the fixes to files.
- **How it showed.** In a file that quotes every cell, one `'+44 20` turned the columns of numbers into strings.
- **Cause.** The fix of 988 took an apostrophe in any cell for the sign of an export.
- **Fix.** It counts only on a name, which is the same first cell in every row. A file of one row that starts with such a cell still counts as an export.
- **Test.** `TestAStrayApostropheDoesNotMakeOtherColumnsText`.
