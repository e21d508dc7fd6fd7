# 988. Quoted text loads back as ints, and an empty column makes other files' ints text

- **Found by.** The tester of the others' leads.
- **How it showed.** `("@hit", "2244")` came back with an int. One file without values turned a column of ints into text.
- **Cause.** Quotes counted only beside a cell without them. Float was tried only if some file had floats.
- **Fix.** Quotes also count if the first column gives a name that an export has to quote. For a load under `--as`, see [1243](1243-export-of-text-loads-as-ints-under-as.md). Float is tried for ints too. Leaving such names unquoted in the export was built and undone, since it cannot serve `7` or `a,b`.
- **Test.** `TestRowsOfNothingButTextLoadAsText` and `TestFilesAreReadAsOneTable`.
