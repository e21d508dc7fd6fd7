# 3520. A filter with `$(...)` in its arguments lost results

- **Found by.** A tester of the fix of [3442](3442-program-fed-by-a-pipe.md), which caused it.
- **How it showed.** A job that printed through `awk -v name="$(basename "$0")"` stored 5 of its 10 results after it resumed.
- **Cause.** A process that has written as much as the state is taken for its writer, and not for a filter. The kernel's count for a process includes the children that it has outlived, and so the substitution's output.
- **Fix.** Only its running threads count.
- **Cost.** A fed program whose state is written by a child that has ended now looks like a filter.
- **Test.** `cli.TestCaptures`, "a filter counts whatever it is doing", which failed without the fix. The tester's case passes.

This guess has now made two new bugs, with [3525](3525-appended-log-hides-a-saver.md), so it needs another design.
