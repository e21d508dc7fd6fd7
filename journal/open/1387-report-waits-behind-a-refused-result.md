# 1387. A group's report waits behind a result that a full disk has refused

- **Found by.** The fixer of bugs 1383 to 1385, as what that fix leaves.
- **How it showed.** A finished group got no last job while an unrelated job's result waited for the same full shard. By reading, a recount's stages wait likewise, and so do members' finishes once the stalled outboxes are full. All go on when there is room.
- **Cause.** An outbox keeps order, and its receiver remembers only one number.
- **What is left.** No fix was built. Storing the result would defeat the reserve. A report that overtakes needs its own record at the receiver, so that it counts once, and a recount relies on the order of reports, stages and members.
- **Case.** `bugs/reported/found/1387_report_waits_behind_a_refused_result.py`.
