# 373. Healthy programs failed with "could still print results" (not reproduced)

- **Found by.** The fixer of bug 349.
- **How it showed.** Five workers of 128 slots shared four cores. In three of four runs, one to four of the first jobs of `exec sleep 0.2` failed. With `--tries 1` they were parked, and the worker exited with 0.
- **Cause.** Not known. The guess is that the 2 s which a worker waits for a program's output passed while its slots were starting.
- **Since then.** The fixer of bug 367 ran six such workers three times, before and after that fix, and did not see it. Workers of over 64 slots no longer start a witness for each program, which may have been the cause.
- **Test.** None, since it does not repeat. Nothing was fixed under this number.
