# 2321. A child emptied the program's SD file

- **Found by** a tester who wrote programs without sight of the design.
- **How it showed.** A script opened an `SDWriter` above its guard and wrote to it below. After `work` the file was empty. A table was dropped again in the same way, and appends and `os.system` were repeated.
- **Cause.** The audit hook sees only what Python itself truncates or removes.
- **Fix.** A list of such statements was refused at first. It was deleted once [no child ran the program's statements](../python/nothing-runs-twice.md), which is the fix of 2320.
- **Test.** `test_no_child_repeats_a_write_from_the_top_of_the_program`.
