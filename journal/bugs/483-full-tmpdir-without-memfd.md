# 483. Without `os.memfd_create`, a full $TMPDIR still gave an error with no cause

- **Found by** running the Python tests on conda-forge's 3.14, which lacks that call, as macOS does.
- **How it showed.** `table` raised `OutcomeUnknown('the program ended with status 2: ')`.
- **Cause.** The fix of [463](463-full-tmpdir-gives-no-cause.md) kept the program's messages in a file in memory, and fell back to `$TMPDIR`. Its test was skipped there.
- **Fix.** The messages go to a socket pair on every system. The caller's thread reads it while it writes the input and while it waits, so neither side can block the other. It does not rely on the socket's end, which a forked child may keep open. A reading thread was rejected, since Python 3.12 refuses to start one at exit.
- **Side effect, also fixed.** A load whose caller had been killed would have died of SIGPIPE at its next message. `shardline load` now goes on.
- **Tests.** In `test_tables.py`, `test_a_table_on_a_full_disk_is_refused_with_the_cause` now removes `os.memfd_create`, and is never skipped. The three tests after it guard the socket's hazards.
- **Cost.** None. It was not run on macOS.
