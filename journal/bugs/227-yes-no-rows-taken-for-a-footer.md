# 227. Rows of a yes/no or chain column were taken for a footer

- **Found by.** The tester of the fixes to files.
- **How it showed.** Such a table was refused, and `--notes skip` loaded 8 of 25 rows. A row named `total` with a molecule and an empty cell was also skipped.
- **Cause.** `no` and `B` are spelled like SMILES, and a column's share of molecules was taken only over rows that had one.
- **Fix.** A column marks a footer only if it has a cell that can hardly be a word, and molecules in half its rows down to the last of them. A share over all rows would not do: a column may be mostly `no`, and a short table may be half footer. A row that has its molecule is no sum.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`.
