# 974. One number is read in two ways

- **Found by.** A reading of other systems' bug reports, and the tester of files.
- **How it showed.** `1.250` was 1250 in one file of a folder and 1.25 in the next. `--decimal ,` made Parquet's 180.159 into 180159.
- **Cause.** Each file guessed alone, and typed numbers were spelled and read back with the given mark.
- **Fix.** A plan records the mark that its file proved or assumed. New rows are refused if files of one delimiter conflict, in one command or several. They are not read with the other mark, since two suppliers may really differ. Cells that a format spells always have a point.
- **Test.** `TestFilesAreReadAsOneTable` and `TestADecimalCommaAppliesOnlyToText`.
- **Cost.** If the proof comes in a later command or round, the earlier rows are stored already, and the refusal can only say so.
