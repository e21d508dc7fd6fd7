# 1195. Equal rows that look like a header load as nothing

- **Found by.** The tester of the clients.
- **How it showed.** A drain of three `("pose", "smiles")` loaded back as no rows, with exit code 0.
- **Cause.** Repeats of the first row were left out, and it was then judged as an empty table's header.
- **Fix.** Only a row that is really alone is judged so. Otherwise the load asks for a flag. One such row alone is still a case of bug 456.
- **Test.** `TestEqualRowsAreNotAllTakenForHeaders`.
- **Cost.** Empty tables that were joined end to end need `--header`.
