# 3623. Reads that were repeated together counted as fresh, however late they came

- **Found by** a tester of the clients at their limits.
- **How it showed.** A worker was suspended while it repeated its jobs' reads, and 16 jobs started with parameters that had been replaced 10 s before.
- **Cause.** The fix of [3165](3165-a-read-for-each-job.md) took any answer to its shared request, and the manual had been weakened to fit.
- **Fix.** A late answer is asked for again, in another shared request, up to twice. That is the rule for a job's own reads, which on a slow link would otherwise never start.
- **Test.** `TestSharedReadsThatComeLateAreMadeAgain` fails without the fix.
- **Cost.** If replies take over 2 s beyond their wait at the node, a job starts up to two round trips later.
- **The rest.** A job with a single read made only one round of its own, in Go and in Python, so a late answer to that still counted as fresh. It is now repeated like any other, which `TestAJobsOnlyReadIsMadeAgainIfItComesLate` and `test_slow_reads.py` check. A job that has waited over 2 s for its only match pays one more read.
