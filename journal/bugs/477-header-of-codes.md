# 477. A header of codes, such as `BB1,BB2`, becomes a job

- **Found by** the tester of clients and connectors, as part of [467](../bugs/467-abbreviated-header-became-a-job.md). Release 0.2 has it too.
- **How it shows.** Above ids such as `EN1001,EN2001`, the header is loaded as one more job, with no note.
- **Cause.** It has letters and then digits, as every row below it has, and no word that names columns.
- **Fix.** A digit is no longer a sign of data. A cell must have a form that occurs below it ([first rows](../files/first-rows.md)), so the file is refused.
- **Test.** `tabular.TestAnAbbreviationDoesNotMakeAHeaderData`.
- **Cost.** A list that starts with `JAK2` above `EGFR` is built the same way, and needs `--no-header`.
