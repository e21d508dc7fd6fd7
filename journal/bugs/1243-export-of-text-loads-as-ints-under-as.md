# 1243. Under `--as`, an export of nothing but quoted text loads numbers as ints

- **Found by.** The tester of the fixes to files.
- **How it showed.** An export of `("@hit", "2244")` loaded with an int.
- **Cause.** The fix of [1159](1159-constant-first-cell.md) took back a part of [988](988-quotes-and-empty-columns.md).
- **Fix.** A header shows an export, which leaves plain names bare. Without one, the export is `"'@hit","2244"`, and a program that quotes every cell writes the same bytes for the number. No rule can serve both, so `load` refuses that file and names `--types`.
- **Not chosen.** An export could leave the name's quotes out, but `load` would then have to take apostrophes off bare cells in other programs' files too. The finder's case forbids a refusal, and so still fails.
- **Test.** `TestAHeaderShowsAnExportThatIsLoadedUnderAnotherName` and `TestQuotedNumbersThatMayBeExportedTextNeedTheirTypes`.
