# 1159. A constant first cell with an apostrophe makes numbers text

- **Found by.** The tester of the late fixes.
- **How it showed.** A file that quotes every cell, and whose rows all start with `"'+ve control"`, loaded its numbers as strings. Release 0.4 loaded numbers.
- **Cause.** [1154](1154-one-apostrophe-makes-all-columns-text.md) still took such a cell for the name in an export, even under `--as`.
- **Fix.** That guess is gone. Only a first column that gives the load its name can show an export, and not below a header that quotes plain names.
- **Test.** `TestAConstantFirstCellDoesNotMakeNumbersText`.
- **Cost.** An export of nothing but text under a name such as `@hit` needs `--types` if it is loaded with `--as` and has no header, as in 0.4 ([1243](1243-export-of-text-loads-as-ints-under-as.md)).
