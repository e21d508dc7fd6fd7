# 127. An Excel 97 workbook was refused with advice to name an encoding

- **Found by.** A trial as a chemist would use it.
- **How it showed.** The advice could not help.
- **Cause.** Its signature was not among the known kinds of file.
- **Fix.** It is refused as a workbook.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`.
