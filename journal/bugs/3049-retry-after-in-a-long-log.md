# 3049. `retry-after` was lost in a long error output

- **Found by** a tester of worker loops.
- **How it showed.** A script logged 3 KB, a `Retry-After: 3600` and an error page. It ran again every 10 s.
- **Cause.** The line was sought in the abridged output.
- **Fix.** It is sought as the output passes.
- **Test.** `cli.TestARetryAfterInALongLogCounts`.
