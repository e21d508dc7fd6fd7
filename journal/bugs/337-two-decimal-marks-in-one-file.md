# 337. `1.200` loaded as 1.2 beside `-7,523`

- **Found by.** The fixer of bug 296, with a table that was saved as a spreadsheet with decimal commas does.
- **How it showed.** One file with semicolons was read with both decimal marks, and exit code 0.
- **Cause.** Where no column proved a mark, each column that read both ways took its own for the decimal one.
- **Fix.** Semicolons speak for a decimal comma only if no number has a point. Otherwise `load` asks.
- **Test.** `tabular.TestADecimalMarkIsNotGuessed`.
- **Cost.** Such a file needs `--decimal`.
