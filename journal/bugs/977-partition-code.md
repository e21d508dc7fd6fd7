# 977. The partition code `1e66` becomes a float

- **Found by.** A reading of the journal.
- **How it showed.** PDB codes were stored as floats.
- **Cause.** A folder's value was typed as a cell of CSV.
- **Fix.** If such a column would be float, and all its floats could be codes, the load asks for `--types`. Taking them as text would be as much of a guess, since `steps=1e6` is a usual folder.
- **Test.** `TestFilesAreReadAsOneTable`.
