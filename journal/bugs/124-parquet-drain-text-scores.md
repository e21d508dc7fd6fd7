# 124. One large whole number made a Parquet drain write the scores as text

- **Found by.** A tester who followed others' leads.
- **How it showed.** Every column with both ints and floats became text, with no note.
- **Cause.** After one inexact int, the drain converted again with text for all mixed columns.
- **Fix.** A pass over the spool finds the columns that need text. Only those get it, and each is named.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/Parquet_columns`.
