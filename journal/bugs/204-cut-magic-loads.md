# 204. A compressed file that was cut within its first bytes loaded as a row

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** `BZh91A` became a job.
- **Cause.** It was too short to be known as compressed.
- **Fix.** A file that is only the start of such a signature is refused as cut short.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`.
