# 3445. A filter inside a shell function still lost results

- **Found by** the tester of the fixes of saves.
- **How it showed.** `compute | as_tuples` stored 4 of 10 results after a resume.
- **Cause.** The fix of 2460 passed over a process that had only inherited its input.
- **Fix.** Such a process is a filter while it waits in a read of that input. It is one too, whatever it is doing, if no process that shares its input has written a byte. The state must then come from before the pipe. That covers a filter that is busy, or waits by `poll`.
- **Tests.** `cli.TestCaptures`, "no save behind a filter" and "a filter counts whatever it is doing".
- **What is left.** A filter is missed if it has written and closed files of its own that are as large as the state, since it then looks like [a program that saves](3442-program-fed-by-a-pipe.md). So is one in a function that has written anything, unless it waits in a read, and one that is so slow that its pipe is over half full. So is a shell in the instant of an `echo > file`, when its standard output is that file. The test failed once on starved cores, probably for that reason, and now waits until its shells read again. No rule covers all of these. `feeder | dock` may save and `compute | filter` may not, and each reader takes lines from a pipe, writes some file and holds its output back. Even who wrote the state says nothing of whether it includes those lines, as with [a program's own buffer](../open/2460-results-in-a-buffer.md). The case is `bugs/reported/left/3445_filter_that_writes_a_file.py`.
