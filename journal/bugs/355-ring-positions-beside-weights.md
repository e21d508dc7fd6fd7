# 355. A CSV file with a weight such as 180.159 was refused beside ring positions such as "1,2"

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** `load` asked for `--decimal`.
- **Cause.** Bug 296's fix took a column for proof of decimal commas although it loaded that column as text.
- **Fix.** In files with commas, such a column is proof only if `--types` makes it a number, or its first comma is in a number such as `-7,5` or `0,5`, which is no list of positions.
- **Test.** `tabular.TestACommaInACommaFileIsNotTakenForThousands`.
- **Cost.** As in 0.2, `2.125` beside `"1,5"` is read with a decimal point. The note about the text column names `--decimal`.
