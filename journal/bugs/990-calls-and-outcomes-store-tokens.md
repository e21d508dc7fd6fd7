# 990. Outcomes and calls store tokens

- **Found by.** A review of the Python library.
- **How it showed.** A read-only token's `scan` found the administrator's token.
- **Cause.** Outcomes pickled a client whole. Calls held their function's whole cell, for tracebacks.
- **Fix.** A client in an outcome is a marker for the reader's. Only the lines of copied functions are sent. Text with the client's token, as in a module that is sent whole, becomes a placeholder.
- **Test.** `test_no_call_or_outcome_holds_a_token`.
