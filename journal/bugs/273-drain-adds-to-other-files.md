# 273. A drain added to JSON Lines of another shape, under another header, or inside a quote

- **Found by.** The tester of the later fixes of takes and files.
- **How it showed.** The drain exited with 0, and `load` then refused the only copy of the results.
- **Cause.** Only the file's head was compared, and loosely. The rest was checked only for UTF-8.
- **Fix.** `Layout.Joint` reads every row with the readers of `load`. Each must be whole and have the drain's width or keys. A first row that could be a header must be `--names`, or have numbers where the pattern does.
- **Test.** `tabular.TestRowsFollowOnlyAFileOfTheirKind`.
- **Cost.** A new drain parses its file, which it only read before. Patterns of different lengths cannot share a JSON Lines file.
