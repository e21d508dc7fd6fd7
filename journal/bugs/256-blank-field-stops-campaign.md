# 256. A script that echoed a field that is blank in every job did no job

**Found by** the tester of the fixes of workers. Bug 118's fix caused it.

**How it showed.** 0 of 20 jobs were done.

**Cause.** An empty cell was doubted until the field had been seen filled, which never happened.

**Fix.** It is also the job's field if the line repeats all of the job's values in order, has a number of its own, and the column has never held a number.

A script that prints only some of the job's values, or leaves out the tuples that it was given to read, still needs `--results`. One line stays undecidable: for `("job", 8, "")`, `result 8 (missing score) 0.5` is what the echoing script prints. It is read as the echo until that worker has seen a score.

**Tests.** `worker.TestALineThatRepeatsTheWholeJobKeepsItsBlankField`. `TestEchoedFieldsComeBackTheSame` gives every line to a new worker, and requires a refusal only for a bare `17` beside another field.

**Cost.** None.

**Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
