# 1024. One missing parameter holds up a batch, or other spaces

- **Found by.** A reading of the journal, and the tester of worker loops.
- **How it showed.** None of 99 good jobs ran, and none of another space's.
- **Cause.** A batch waited for all its reads, and a waiting job kept its turn.
- **Fix.** A batch runs the jobs that are ready and hands the others back. If none is, its first waits as it would alone. With several spaces, a job gives its slot up after half a second.
- **Test.** `TestAMissingReadHoldsUpNoOtherJobOfItsBatch` and `TestAMissingReadHoldsUpNoOtherSpace`.
