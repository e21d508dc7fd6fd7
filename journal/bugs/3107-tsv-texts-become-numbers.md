# 3107. A TSV export's texts loaded back as numbers

- **Found by** a tester who began from the journal.
- **How it showed.** `"1e5"`, `"0.10"` and `"17\t"` came back as floats.
- **Cause.** A cell with the delimiter voided the quotes of its column, even if that was a tab which the reader then trimmed.
- **Fix.** Only a delimiter inside the text does. The round trips found three more causes. A name that starts with a byte-order mark lost it, and is now quoted. The delimiter was chosen by rows, which favours a wrong one that cuts a quoted text at its line ends, so it is now chosen by lines. And a TSV row was refused as joined if its last text ended in a line break or had a CR.
- **Test.** `TestOddTextsLoadBackFromCSVAndTSV`. It ran once with 20,000 seeds, and keeps 1,500.
