# 208. A batch grew to 64 times its size limit

- **Found by** the tester of the fixes of takes.
- **How it showed.** With large tuples on offer, a batched take got up to 64 MiB. Such an answer could not leave its leader, so the take timed out.
- **Cause.** The fix of bug 116 swapped a batch's small tuples for offered ones, and never looked at its size.
- **Fix.** The leader merges the offered tuples into the batch, cuts that to its limits, and frees the rest. Each offer then gets its next free match.
- **Tests.** `TestABatchWithOfferedMatchesKeepsToItsSize` in `leader`.
- **Cost.** One more reading of a batch that has an offered match ahead of its last.
