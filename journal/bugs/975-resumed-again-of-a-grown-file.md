# 975. A resumed `--again` doubles a file that has grown

- **Found by.** The tester of files.
- **How it showed.** 4,000,001 rows gave 4,747,166 jobs.
- **Cause.** An interrupted copy was looked for only among plans of the same length.
- **Fix.** If the longest prefix is an interrupted copy, the new plan extends it.
- **Test.** `TestAnInterruptedCopyIsCompletedAfterItsFileHasGrown`.
