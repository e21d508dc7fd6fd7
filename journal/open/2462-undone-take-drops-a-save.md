# 2462. A take that is undone brings its job back without its save

A take ends a job, so its entry deletes the save and the values that this has kept. If nobody receives the take, the tuple is put back, and the job starts from the beginning. That costs time, and no result is wrong.

A fix would keep each taken job's save for as long as the take can be undone, which is [up to a day](../where-saves-live.md#when-a-job-ends). Workers claim and do not take, so only someone who set out to remove the job meets this.

The case is `bugs/cases/2462_undone_take_drops_a_save.py`.
