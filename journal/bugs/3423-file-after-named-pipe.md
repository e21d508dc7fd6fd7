# 3423. A file is loaded twice after a named pipe of its name

**Found by** the tester of the fixes to loads and drains.

**How it showed.** 101 rows gave 201 jobs.

**Cause.** Since the fix of 3103, a named pipe's plan had only the name of all pipes.

**Fix.** The plan keeps its own name too, and is a namesake by both.

**Test.** `loader.TestOneRuleForAllLoads/file_after_pipe`.
