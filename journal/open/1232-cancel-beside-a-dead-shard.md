# 1232. A cancel beside a dead shard removes no waiting job

- **How it shows.** Some shards of a wide bag are down. `cancel` times out, and the jobs on the others are still there.
- **Cause.** Every client first removes the delayed matches, so that none escapes by falling due. That pass ends with a "none", which needs every shard.
- **Considered.** Removing the waiting matches first only moves the fault to the delayed ones.
- **To try.** Run both passes side by side, and the waiting one again at the end. Python's steps and HTTP's single batch make one request at a time, so those need a new way to do that.
