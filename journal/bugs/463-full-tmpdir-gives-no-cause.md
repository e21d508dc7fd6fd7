# 463. `space.table` on a full $TMPDIR raised `OutcomeUnknown` with no cause

- **Found by** a tester.
- **How it showed.** `OutcomeUnknown('the program ended with status 2: ')`, from a call that changes nothing.
- **Cause.** The program's messages went to a file on the same full disk, and an end without a message counts as unknown.
- **Fix.** The messages go to a file in memory, for `load` too. `table` now raises `Invalid` with "no space left on device". A system without `memfd_create`, such as macOS, still used `$TMPDIR`, until the fix of [483](483-full-tmpdir-without-memfd.md).
- **Wrong guess.** Status 2 alone could count as a refusal. But a Go panic also exits with 2, and may do so in the middle of a load.
- **Test.** `test_a_table_on_a_full_disk_is_refused_with_the_cause` in `test_tables.py`.
- **Cost.** None.
