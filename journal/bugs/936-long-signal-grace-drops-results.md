# 936. A long signal grace drops results at a notice

- **Found by.** The tester of worker loops.
- **How it showed.** No held result was stored, and the worker blamed a healthy cluster.
- **Cause.** The 12 s for the last requests ran while the results were still held.
- **Fix.** They count from the end of the last hold.
- **Test.** `TestFinishedWorkIsKept`.
