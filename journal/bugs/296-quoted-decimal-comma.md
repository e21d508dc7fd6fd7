# 296. A quoted `"-7,523"` in a file with commas loaded as -7523

- **Found by.** The tester of admitted remainders.
- **How it showed.** Scores from a spreadsheet with decimal commas were a thousand times too large.
- **Cause.** Commas between cells fixed the point as the decimal mark. So did the `smi` format.
- **Fix.** Both now read each column both ways. A comma marks thousands only if the column or the file's decimal points show that, and otherwise `load` asks. A column such as `12,15` stays text, as before, with a note that names `--decimal`.
- **Test.** `tabular.TestACommaInACommaFileIsNotTakenForThousands`.
- **Cost.** A file whose only marks are in numbers like `"1,234"` needs `--decimal .`.
