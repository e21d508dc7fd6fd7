# 3605. Followers fall ever further behind while the disks are overloaded

- **Found by** the tester who checked a record of requests. Release 0.6 has it too.
- **How it showed.** Three nodes of 128 MiB, with syncs of 30 ms, took saves as fast as they could for 75 s. Every shard answered within 4 s, but the logs grew to 750 MiB. After one kill, shards stopped for 24 to over 45 s, while their new leaders applied the backlog.
- **Cause.** A node's leaders and followers get equal slices of the room that a checkpoint frees, though the followers have twice the entries. Nothing slows a leader for what its followers have yet to apply.

## The attempt that failed

[The patch](3605-leaders-yield-to-followers.patch) gives a node's leaders a fifth of the room once one of its followers is a checkpoint's log behind. **The tester's case passed with it,** in 2.9 s against 23.5 s, but only because it kills the node that was furthest behind.

| | Without | With |
|---|---|---|
| The three logs after 75 s, MiB | 752, 697, 732 | 88, 460, 691 |
| Unapplied of 96 MiB in the patch's simulated test | 33 on the first node | 0 on the first node, and 82 on the second |

The rule is unstable. A node's lag comes from the other nodes' leaders, so the first node to catch up runs its leaders at full speed and keeps the others behind. Those must then read their entries back from the log, which makes them slower still.

## What might work

A leader hears how far each follower has applied, and could pace its proposals by that. To wait for all followers would let one slow disk set the cluster's speed. To wait for the best one bounds the stall only if elections also prefer that one, and it must not stop takes beside followers that are damaged or full. That was not built.

The case is `bugs/reported/left/3605_followers_starve_under_saves.py`.
