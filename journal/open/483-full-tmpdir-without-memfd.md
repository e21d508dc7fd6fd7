# 483. Without `os.memfd_create`, a full $TMPDIR still gives an error with no cause

- **Found by** running the Python tests on conda-forge's 3.14, which lacks that call, as macOS does.
- **Cause.** The fix of [463](../bugs/463-full-tmpdir-gives-no-cause.md) keeps the program's messages in a file in memory, and falls back to `$TMPDIR`. Its test is skipped there.
- **Not tried.** A socket pair for the messages, which needs a reader while the program runs. `/dev/shm` is missing on macOS, and often small.
