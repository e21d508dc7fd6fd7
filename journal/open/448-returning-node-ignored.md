# 448. A node that was stopped while a loss was accepted is ignored when it returns

- **Found by** the tester of the fixes of 429 and 430. It fails without those too.
- **How it shows.** A shard's voters went from nodes 0, 1 and 2 to 0, 1 and 4. Node 1 is lost, node 0 goes back to a disk from before that move, and the loss is accepted while node 4 is stopped.
  When node 4 returns, 3 to 17 of 32 shards have no leader, though two of their voters run.
- **Cause,** by reading. The vouch has ended node 0's doubt and skipped its term. `replica.meet` then takes node 4's pre-vote for stale and does not note the stranger, so the rejection has nowhere to go.
- **A way out,** seen once: reboot node 0, and accept the loss again on both nodes.
- **Not fixed yet.**
