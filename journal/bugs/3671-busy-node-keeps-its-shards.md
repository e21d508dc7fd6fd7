# 3671. The busiest node waited longest to be relieved of its shards

- **Found by** a developer, in traces of the fault check for bug 171.
- **How it showed.** After a recovery, one node of four led 9 of 16 shards for six seconds, and more than its share for eight more. Its turns took 100 to 380 ms, while the others' took about two.
- **Causes.** The last three were found by reading, and then shown in the simulation.
  - A node that had returned got nothing for 3 s, and a new leader of the catalog began that wait again for all.
  - A hand-over was tried once. If its heir had not caught up at that moment, the shard was pinned for 2 s.
  - Those waits and the gap between plans went by the clock for silences, which counts only 40 ms of a turn. With turns of 200 ms, 3 s were 15.
  - So did a node's reports. With such turns they came over 2 s apart, so the planner took the node for down, and moved none of its shards.
- **Fix.** A node that leads over half again its share gives shards to any node that says that it can lead. A leader keeps the planner's wish until the heir has caught up. Reports, plans and their waits go by real time.
- **Cost.** A node that fails again at once may cause elections that the 3 s would have spared. A shard whose replicas are moving still stays with its leader.
- **Tests.** `cluster/handback_test.go`, which has a test that fails for each cause.
