# 181. A file with only its header became a job

- **Found by.** The tester of clients and connectors.
- **How it showed.** One empty part turned the numbers of all parts into strings.
- **Cause.** A row with none below it was data unless it had a one-word usual name.
- **Fix.** A lone row has its own rule. It is data if it has a number, a molecule or text that is no name, a header if usual names show it, and is otherwise asked about. A slow pipe still gets its name from such a row.
- **Test.** `tabular.TestTheFirstRowIsNotGuessed`.
- **Cost.** A lone row of plain words needs `--header` or `--no-header`.
