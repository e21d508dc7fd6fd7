# 1174. After a recovery, a numbered load doubles its jobs

- **Found by.** The tester of the operator's tools.
- **How it showed.** The plan's shard went back, and a repeat left 2,000 jobs for 1,000 rows.
- **Cause.** The load counted on from its own jobs. The first number is part of a plan's ID, so the batches got new names.
- **Fix.** In a recovered cluster, the first numbered load with new rows is refused if the bag has numbers that no plan or move accounts for. They may be its own rows or another program's, and no request asks whether a shard knows a name without using it up. `--again` says that the rows are new.
- **Test.** `TestANumberedLoadWhoseRecordWasLostIsNotDoubled`.
- **Cost.** A bag with jobs that were numbered by hand needs `--again` once after a recovery. After that, a file whose record was lost counts as new.
