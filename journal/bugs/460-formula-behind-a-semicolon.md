# 460. A spreadsheet that splits an export at semicolons runs a formula inside its text

- **Found by** the tester of the promises that had no case.
- **How it shows.** `t,"x;=1+1;y"`, and the same with a line break, became formulas in LibreOffice 7.4 with `;` as the only separator. With the comma among the separators they did not. Excel was not tried. Release 0.2 has it too.
- **Cause.** `export` guards only the start of a text. A reader with another separator ignores a quote in the middle of its cell, and so starts a cell inside the text.

| Attempt | Outcome |
|---|---|
| An apostrophe before `=`, `+`, `-` or `@` after each semicolon and line break | Built, and undone. The case passed, but every reader other than `load` then gets ordinary data changed in silence: the SMARTS `[N;+0;H1]` as `[N;'+0;H1]`, and `1.5;-2.0` as `1.5;'-2.0`. |
| The same for `=` alone | Built, and undone. The case passed, but the other three signs stay unguarded, and the SMARTS `C!@;=C` and underlined text are still changed. |
| Quote every text, so that the row starts with a quote | Built, and undone. The case still fails, since the quote that ends the first cell ends it for both kinds of reader. LibreOffice was not tried. |
| An apostrophe before `=`, and before the other signs if the cell could call or refer to something, with SMARTS exempt. `load` took it off. | Built, and undone. The case passed, but `load` dropped apostrophes from other programs' files ([1152](1152-load-drops-apostrophes.md)), and other readers got changed coordinates ([1153](1153-export-breaks-cxsmiles.md)) and lines such as `- item (old)`. |
| A guard that ordinary text lacks, such as an apostrophe and U+2060 | Not built. It would mend `load`, but other readers would get an invisible character too, and each notation would still need its own exemption. |

So quoting cannot guard such a reader, and changing the text harms plain use to prevent what needs both hostile text and a wrong separator. By reading, a TSV file that is split at commas goes the same way.

- **Fix.** No text is changed. `tabular/formulas.go` splits each written row at the other separators and at line breaks, and refuses it if a cell calls a function, links to a program or file, or is arithmetic behind `=`. It reads a cell only as far as a formula could go, which spares CXSMILES and most SMARTS without knowing them. [1242](1242-export-refuses-smarts.md) spares the other SMARTS. A drain puts the batch back, as it does for priorities. Python's `drain` runs the same code, and the dashboard writes no CSV.
- **Test.** `TestAFormulaInsideATextIsRefused`, `TestOrdinaryTextIsNoFormula` and `TestARefusedFormulaLosesNothingAndLeavesNoHalfFile`. The rule was not tried against a spreadsheet.
- **Cost.** Text with lines such as `+f(x)` or `- file(s)` needs `--verbatim` or Parquet. Arithmetic behind `+` or `-`, as in `x;-5-10`, passes, since it can do no harm. A drain to CSV reads each batch once more.
