# 46. `--columns` picked another column

- **Found by.** A trial as a chemist would use it.
- **How it showed.** `LogP` gave `logP`, and an SD item `Name` gave the title line.
- **Cause.** Names were matched ignoring case, and the first match won.
- **Fix.** The exact spelling wins, and a name that fits several columns alike is refused, in every format. All values of an SD column come from items of one spelling. Files of one name line up by exact names first.
- **Test.** `tabular.TestANamePicksOnlyItsOwnColumn`, `loader.TestColumnsThatDifferInCaseLineUp`.
- **Cost.** An SD file's own columns are `molecule` and `name` only in lower case.
