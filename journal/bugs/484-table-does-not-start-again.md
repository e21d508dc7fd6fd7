# 484. After `scan_lost`, `table` raised `Closed` and did not start again

- **Found by** the fixer of 483, on reading the code. The retry came with the fix of [27](27-reads-beside-steering.md), so no release has the bug.
- **How it showed.** An export was paused while a match was moved and the three nodes were restarted in turn. `table` then raised `Closed("the client was closed")` on an open client, where docs/reference/limits.md promises five tries. It now returns all 400,000 rows.
- **Cause.** The end of every run called `Command.stop`, which also refuses all later runs. No test covered the retry.
- **Fix.** The end of a run stops the command only if its program is still running.
- **Test.** `test_a_table_starts_again_after_a_lost_scan` in `test_tables.py`.
- **Cost.** None.
