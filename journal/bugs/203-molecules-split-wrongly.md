# 203. Tables of molecules with no known ending were split wrongly

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** A CSV of CXSMILES was read as a `.smi` file, and `1 CCO` as one cell.
- **Cause.** The format was guessed from each line's first word alone.
- **Fix.** A comma or semicolon after the CXSMILES extension means CSV. A single column in which molecules stand beside ids is asked about.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`.
