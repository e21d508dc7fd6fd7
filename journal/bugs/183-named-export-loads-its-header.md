# 183. An export with `--names result,molecule,score` loaded its header

- **Found by.** The tester of clients and connectors.
- **How it showed.** The header became a tuple, and all numbers strings.
- **Cause.** A cell that equalled its whole column proved the row to be data.
- **Fix.** Usual names above numbers or molecules now win, and other signs of a header are asked about. That left `job,target` above words, which nothing in the file can settle: 515 of 10,056 random named exports still loaded wrongly. So `export` now quotes a first name that equals the tuples' name, and `load` knows such a header.
- **Test.** `tabular.TestAnExportWhoseHeaderLooksLikeItsRowsLoadsAgain`, `TestTheFirstRowIsNotGuessed`.
- **Cost.** Such a header has two more bytes. One that 0.2 wrote above nothing but words still needs `--header`.
