# 184. A first row with `-` or `#DIV/0!` for a number was taken for the header

- **Found by.** The tester of clients and connectors.
- **How it showed.** The row was never written.
- **Cause.** Any text above numbers counted as a name, but for a few words.
- **Fix.** Spreadsheets' errors, text without a letter and more words of failure leave the row in doubt, so `load` asks unless other cells are usual names.
- **Test.** `tabular.TestTheFirstRowIsNotGuessed`.
- **Cost.** An arbitrary word above numbers, as in `aspirin,oops`, is still a name, since `drug,potency` looks the same.
