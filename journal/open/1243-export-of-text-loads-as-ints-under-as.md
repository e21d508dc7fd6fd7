# 1243. Under `--as`, an export of nothing but quoted text loads numbers as ints

The tester of the fixes to files found that the fix of [1159](../bugs/1159-constant-first-cell.md) took back a part of [988](../bugs/988-quotes-and-empty-columns.md). An export of `("@hit", "2244")` loads with an int under `--as`, as in 0.4. `--types` avoids it.

With a header this is fixed, since an export leaves plain names bare (`TestAHeaderShowsAnExportThatIsLoadedUnderAnotherName`).

Without one, the export is `"'@hit","2244"`. A program that quotes every cell writes the same bytes for the number 2244, which is the last file of `TestAConstantFirstCellDoesNotMakeNumbersText`. So no rule of `load` can serve both, and the reading of 0.4 stays. An export could leave the name's quotes out, but `load` would then have to take apostrophes off bare cells in other programs' files too, and names such as `7` and `a,b` need their quotes.
