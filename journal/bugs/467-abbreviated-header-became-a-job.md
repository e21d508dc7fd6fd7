# 467. A header with an abbreviation, such as `drug,BBB`, became a job

- **Found by** the tester of clients and connectors.
- **How it showed.** Above text, `drug,BBB`, `gene,SNP` and `antibody,CDR3` were loaded as rows with no note, as in 0.2.
- **Cause.** One cell that has a digit, or is spelled like a molecule, made the row data, whatever stood below it. The answers `N` and `no` are spelled like molecules too.
- **Fix.** Such a row is asked about if it has no number, no cell is built as its column is, and it has a likely name or only plain words. The change only turns data into a question, so it can drop no row.
- **Test.** `tabular.TestAnAbbreviationDoesNotMakeAHeaderData`.
- **Cost.** A table without a header that starts with `sugar,GLUT1` above `caffeine,ADORA2A`, or `FOS` above `EGFR`, needs `--no-header`.
  A header of unknown words with digits, such as `BB1,BB2` above ids, can still load as a row, since it is built as `JAK2,CDK2` is. See [411](411-plain-tables-refused.md).
