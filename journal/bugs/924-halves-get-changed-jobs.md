# 924. The halves of a Go batch get changed jobs

- **Found by.** The tester of worker loops.
- **How it showed.** A handler worked on its jobs in place, and the halves of a failed batch stored wrong results.
- **Cause.** Handlers were given the loop's own tuples.
- **Fix.** Each call of a batch gets its own copy of the jobs and their reads. A single job's handler keeps the tuple that its report will have: a copy there broke `TestShortForm`, whose observer tells runs apart by that. Bytes that a batch's reads share are copied once.
- **Test.** `TestTheHalvesOfABatchGetUnchangedJobsAndReads`.
- **Cost.** One copy of each job of a batch in Go.
