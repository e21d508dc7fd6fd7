# 51. A score that was spelled like the molecule's name became text

**Found by** a trial as a chemist would use it.

**How it showed.** Compound `6` with the score 6 gave `("result", 3, "6")`, and `top` named the second best.

**Cause.** A cell took the type of any field of the job with the same text.

**Fix.** Such a cell follows what its column has held in the program's other lines, and fails the try where that does not settle it. See [reading-columns.md](../workers/reading-columns.md), also for the two kinds of first line that are accepted without evidence.

**Tests.** `worker.TestAScoreThatIsSpelledLikeTheJobsName` and `TestNamesThatAreDigitsNeedNoFlag`.

**Cost.** A worker's first job may lose a try if its name is up to three digits and is printed beside another field of the job.

**Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
