# 272. Beside a column of `no`, a row with its molecule was taken for a note

- **Found by.** The tester of the later fixes of takes and files.
- **How it showed.** A row with the id `12a` was refused, and one named `total` was skipped.
- **Cause.** The filter kept only the last column that is spelled like molecules, and `no` is.
- **Fix.** It keeps all the columns that surely hold molecules, and a row with a molecule in any is no sum, also at the file's end. Short names of groups, such as `OMe`, count as molecules when it looks for a footer.
- **Test.** `tabular.TestARowWithItsMoleculeIsNoNote`.
- **Cost.** None.
