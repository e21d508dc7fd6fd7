# 27. `export`, `scan`, `count` and `top` miss or double tuples beside a move, an update or a delay

**Found by** a reading of the journal and the manual's history, by a trial as a chemist would use it, and by a record of requests under faults.

**How it showed.** Beside a move up, an export wrote 157,350 of 1,000,000 tuples and exited with 0. Beside a move down, or 100 adds, it wrote tuples twice.
Counts of 1,000,000 jobs ranged from 486,156 to 2,000,000, and `top` left out some of the best.

**Cause.** These reads walk the bags in steps. A move, an update or a promotion appends its tuple to a bag, and so takes it across the walk's place.

**Fix.** The leader tells each read that is under way of every insert and removal in its bags. A count stays with its leader and corrects its sums, `top` ranks a replaced
tuple at once, and a scan has a view. See [the design](../requests/reads-beside-steering.md). A scan that has lost its view and may be wrong gets the new code `scan_lost`, and `export -o` and `table` start again.

**Tests.** `leader/views_test.go`, and the simulation's `steady.go`, which scans, counts and ranks tuples that are moved and updated under faults. `planted/bugs_views.go` shows that both can fail.
The simulation's count of a delayed tuple has its selective pattern back.

**Cost.** The ledger has a new key, and cursors are 17 bytes longer, from cluster version 3 on. An update that changes its tuple costs three hashes and counters. Claims, finishes, outs and takes cost a test of
an empty map, and a look-up while a long read is under way. Views take up to 3/16 of `--memory`, and a move may wait 20 s for one. An election starts a shard's count again.
