# 3703. A stopped job's shell could see its child die first

- **Found by** the test of `docs/guides/spot.md`, which failed once on busy cores.
- **How it showed.** A worker that handed its job back also printed bash's "Terminated". A script without `set -e` would have run on for an instant.
- **Cause.** A session's processes got SIGTERM in the order of their IDs as text, so 10000 came before 9999, and IDs also wrap around. That is inferred, and was not reproduced.
- **Fix.** They get it in the order of their IDs as counted from the program's own.
- **Test.** `process.TestAProgramIsSignalledBeforeChildrenWhoseIDsHaveWrappedAround` checks only that order.
