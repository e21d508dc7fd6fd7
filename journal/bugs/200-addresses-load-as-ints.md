# 200. A column of addresses such as 192.168.100.200 loaded as ints

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** A TSV file gave 192168100200, with no note.
- **Cause.** Points were thousands marks whenever that made numbers.
- **Fix.** Without semicolons or a decimal comma in the file, or if the first value is an address, `load` asks for `--decimal`.
- **Test.** `tabular.TestADecimalMarkIsNotGuessed`.
