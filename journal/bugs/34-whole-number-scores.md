# 34. `top` and `--keep-min` missed the best score when it was a whole number

**Found by** a reading of the journal and the manual's history.

**How it showed.** For awk's -7.5, -11 and -8.25, `top` gave -8.25. With `--keep-min`, the best was -7.5 when `wait` returned, if two workers finished at once.

**Cause.** -11 and -11.0 are in different bags. `top` searched one, and workers merged the two only after their finishes.

**Fix.** `top` asks for both kinds, and lets an int stand in any other `?float` (`client/ranking`). The command prints them together. HTTP and the libraries must return matches,
so they refuse if another kind is among the best, and rank both for `?`.

Workers hold a notice, which is a claimed tuple, around their finishes (`worker/notices.go`). The first float waits for the ints' notices and merges while its job is still claimed.
A marker for `wait` was rejected, since a dead worker's marker would hold it up for good, while a claim runs out. So was writing the best before the finish, which would count a lost claim's result.
The notices cover the field that a rule compares. Other fields, and results given to `finish` by hand, are still merged just after the finish.

**Tests.** `TestTopRanksBothKindsOrRefuses`, `cli.TestNoSilentWrongAnswers`, and tests of `top` in the command, HTTP and Python. Three of those expected the wrong answer with a warning, and were replaced.

**Cost.** A `top` is two searches, and open ones if it has another `?float`. While a rule's field is an int, a worker makes one more count for each job and three writes a second at most.
Its first float may wait a second, or a lease for a dead worker.
