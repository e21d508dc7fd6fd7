# 933. A script's last field gains a newline

- **Found by.** The tester of worker loops.
- **How it showed.** A script printed its job's text without the newline, and the last line was stored with it.
- **Cause.** An echo could use up the newline that ends the output.
- **Fix.** An echo that ends with a newline must be followed by something.
- **Test.** `TestAStrippedFieldStaysStripped`.
