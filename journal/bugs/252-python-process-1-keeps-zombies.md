# 252. Python's `space.work` as process 1 kept a zombie for each job

**Found by** the tester of the fixes of workers.

**How it showed.** 200 zombies after 200 jobs whose script used `tee` in the background.

**Cause.** Orphans go to process 1, and the supervisor waited only for its own children.

**Fix.** As process 1, the supervisor collects each ended child that is in another session and does not lead it. Jobs run in sessions of their own, and no process that the program starts itself fits that, so its exit codes are safe. An orphan that leads a session, as after `setsid tool &`, cannot be told from those and is left.

**Test.** `test_work_orphans.py`, which skips where a user cannot make a namespace.

**Cost.** As process 1 only, a listing of `/proc` about ten times a second.
