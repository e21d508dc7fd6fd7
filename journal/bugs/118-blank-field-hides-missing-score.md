# 118. A job's blank field turned a missing score into a result

**Found by** the tester of the connectors.

**How it showed.** Jobs with a blank note and no score were finished with `("result", 8, "")`.

**Cause.** Every empty cell counted as a copy of the blank field.

**Fix.** An empty cell is the job's field only in a column that has held that same field, with text in it, and never a number (`worker/columns.go`). Otherwise the try fails and asks for `--results`. Counting empty cells would not do, since the line that showed the bug has only one. See [reading-columns.md](../workers/reading-columns.md).

**Tests.** `worker.TestABlankFieldOfTheJobDoesNotHideAMissingValue`. `TestEchoedFieldsComeBackTheSame` required the guess on a worker's first line, and now gives it one plain line first.

**Cost.** A script that prints a blank field loses a try on such jobs until its worker has seen the field filled. If it never is, the script needs `--results`. Bug 256 narrowed this, and took the plain line out of the test.

**Later.** A line is now [read by itself](../workers/reading-columns.md), and a cell with two readings needs `--results`. The tests of package `worker/results` replace those above.
