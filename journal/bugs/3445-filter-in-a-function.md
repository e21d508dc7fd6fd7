# 3445. A filter inside a shell function still lost results

- **Found by** the tester of the fixes of saves.
- **How it showed.** `compute | as_tuples` stored 4 of 10 results after a resume.
- **Cause.** The fix of 2460 passed over a process that had only inherited its input.
- **Fix.** Such a process is a filter while it waits in a read of that input.
- **Test.** `cli.TestCaptures`, "no save behind a filter".
- **What is left.** One that is not waiting just then, or that waits by `poll`, is missed.
