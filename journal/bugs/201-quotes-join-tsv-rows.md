# 201. Stray quotes joined the rows of a TSV file

- **Found by.** A lead of the tester of clients and connectors.
- **How it showed.** The rows between two quotes became one job.
- **Cause.** Quotes always started a quoted cell, though most programs that write tabs do not quote.
- **Fix.** If each of the joined lines would be a full row, `load` asks.
- **Test.** `tabular.TestNoRowIsDroppedOrMadeUpUnasked`.
