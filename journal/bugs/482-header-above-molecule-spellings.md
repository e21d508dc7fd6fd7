# 482. A header such as `name,BBB` becomes a job if its column is spelled like molecules

- **Found by** the tester of the fix of 467. Release 0.2 has it too.
- **How it shows.** `name,BBB` above P and N, and `compound,CNS` above the grades A, B and C, are loaded as rows with no note.
- **Cause.** The abbreviation and the letters below it are all valid SMILES, so the row is built as `amine,CCN` above `ethanol,CCO` is.
- **Fix.** A column holds molecules only if one of its cells can hardly be a word, as `CCO` can ([first rows](../files/first-rows.md)). An earlier fix, which asked that most cells be spelled like molecules, mended two of four tables.
- **Test.** `tabular.TestAnAbbreviationDoesNotMakeAHeaderData`.
