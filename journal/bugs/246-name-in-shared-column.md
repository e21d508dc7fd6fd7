# 246. A name such as 4E46 became a number in a column that also holds scores

**Found by** the tester of the fixes of workers. Bug 51's fix caused it.

**How it showed.** A script that prints one property a line stored the name `4E46` as 4e+46.

**Cause.** Any number in a column, in whatever line, made all its digits numbers.

**Fix.** A cell that is spelled like the job's string is a number only if lines with the same label and place have held one. See [reading-columns.md](../workers/reading-columns.md).

**Test.** `worker.TestAColumnMayHoldAScoreInOneLineAndTheNameInAnother`.

**Cost.** A short score that is spelled like the name, under a label or in a place that the worker has not seen, fails the try and asks for `--results`.

**Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
