# 924. The halves of a Go batch get changed jobs

- **Found by.** The tester of worker loops.
- **How it showed.** A handler worked on its jobs in place, and the halves of a failed batch stored wrong results.
- **Cause.** Handlers were given the loop's own tuples.
- **Fix.** Each call gets its own copy of the job, and in a batch of the reads. Bytes that a batch's reads share are copied once.
- **Test.** `TestTheHalvesOfABatchGetUnchangedJobsAndReads`.
- **Cost.** One copy of each job in Go.
