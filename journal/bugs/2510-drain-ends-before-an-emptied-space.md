# 2510. A drain to a folder succeeds and leaves the new tuples of an emptied space

- **Found by.** A trial of buckets, with a proxy that held a drain between its commit and the copy of its part.
- **How it showed.** The drain was killed, and the space was emptied and filled again. The same command then completed the old part, and exited with 0 while matches were waiting.
- **Cause.** A part that ended without meeting a bound counted as proof that no match was left. But this one had asked only the old space.
- **Fix.** A resumed part of another space counts as cut, so the drain looks again.
- **Test.** `cli.TestBuckets/emptied_space`.
