# 3005. After a pilot, copies replace healthy runs that are far ahead

- **Found by.** A tester who used the product as a chemist would.
- **How it showed.** Two jobs of 40 s took 58 s and 2.6 times their work.
- **Cause.** The pilot's lengths made them late at once. Their first runs could not save beside the copies, and were replaced once a copy had.
- **Fix.** The first run's save is stored and ends its copy. The limits are still wrong after a pilot, but that now costs only a few copies. The case takes 41 s and 1.1 times its work. See [the design](../jobs/a-copy-only-helps.md).
- **Tests.** The scripts "a first run's save never waits for its copy, and ends it" and "an overtaken first run may still win, and keeps only its own values".
