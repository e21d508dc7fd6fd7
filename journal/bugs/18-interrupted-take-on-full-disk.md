# 18. Ctrl-C during a take on a nearly full disk lost its batch

- **Found by** the reviewer of the clients.
- **How it showed.** A script that drained a full disk with `take_many` lost a whole batch at each of nine Ctrl-Cs.
- **Cause.** The batch was written back with a plain `out`, which `disk_full` refuses while takes go on. The close gave up after 5 s.
- **Fix.** The shard [undoes the take from its own record](../requests/undoing-takes.md), which it never refuses. That needs cluster version 3; before it, the `out` remains.
- **Tests.** `TestAnUndoStoresTheTuplesOfEveryBagOnce` in `leader`, on a full disk; `test_an_abandoned_take_is_undone_once`; and the simulation's abandoned takes, with three planted bugs.
- **Cost.** A new operation and a new logged command.
