# 254. A first score that was spelled like the name became text

**Found by** the tester of the fixes of workers.

**How it showed.** For the job `"6"`, a worker's first line `result 6 poses/6.pdb` stored the score as `"6"`.

**Cause.** The first value was taken for the name because nothing else seemed to name the job. The path did.

**Fix.** That reasoning is dropped if another text of the line contains the digits. The try fails, and a later one succeeds once another job has settled the column. A first line that names its job in no other way is still read as naming it.

**Test.** `worker.TestAFirstValueMayBeAScoreIfAnotherNamesTheJob`.

**Cost.** A worker whose script prints a name of up to three digits and a path with that name loses its first try.

**Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
