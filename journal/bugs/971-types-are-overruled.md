# 971. `--types` gives strings or swapped fields

- **Found by.** The tester of files.
- **How it showed.** One file with its columns in another order made all jobs strings. With `--types`, a load without `--number` made a second bag.
- **Cause.** Types went by place before the columns were lined up, and `commonKind` fell back to text unasked. `typesSetApart` did not compare types if the numbering differed.
- **Fix.** Types follow the names of the first header. A kind that some column does not accept is refused. Later rounds of `--file-by-file` must adopt the first round's shape.
- **Test.** `TestFilesAreReadAsOneTable` and `TestEqualTypesDoNotExcuseOtherNumbering`.
