# 477. A header of codes, such as `BB1,BB2`, becomes a job

- **Found by** the tester of clients and connectors, as part of [467](../bugs/467-abbreviated-header-became-a-job.md). Release 0.2 has it too.
- **How it shows.** Above ids such as `EN1001,EN2001`, the header is loaded as one more job, with no note.
- **Cause.** It has letters and then digits, as every row below it has, and no word that names columns.
- **Why it stays.** The fix of 467 was the attempt. The first row `JAK2,CDK2` of a table of genes is built the same way, so a question here would be one for ordinary tables of ids, which was [bug 411](../bugs/411-plain-tables-refused.md).
