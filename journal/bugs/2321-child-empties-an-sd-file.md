# 2321. A child emptied the program's SD file

- **Found by** a tester who wrote programs without sight of the design.
- **How it showed.** A script opened an `SDWriter` above its guard and wrote to it below. After `work` the file was empty. A table was dropped again in the same way, and appends and `os.system` were repeated.
- **Cause.** The audit hook sees only what Python itself truncates or removes.
- **Fix.** `deeds.py` finds such statements in the text, and a child refuses them before it runs any. Bug 2320 is the rest.
- **Test.** `test_a_statement_that_acts_above_the_guard_is_refused`.
