# 3603. Slow disks cost a job a try while it waited for its own write

- **Found by** a tester of the core under long faults.
- **How it showed.** With syncs of 4 s, a Python program with one `out` under a limit of 3 s lost a try.
- **Cause.** The shard was slow and not silent, so its node gave no advice, and the killed program could not tell its worker.
- **Fix and test.** As for [3602](3602-call-near-the-time-limit.md).
