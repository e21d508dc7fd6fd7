# 186. Joined files loaded a repeated header, or a byte-order mark

- **Found by.** The tester of clients and connectors.
- **How it showed.** `cat *.csv | shardline load` made jobs of headers.
- **Cause.** One-column headers were never repeats, and a mark was stripped only after the line was split.
- **Fix.** A mark is dropped at the start of any row, in all text formats. A one-column repeat is skipped if it is a usual name, and is otherwise asked about.
- **Test.** `tabular.TestJoinedFilesLoseTheirHeadersAndMarks`.
