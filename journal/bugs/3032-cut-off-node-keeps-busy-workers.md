# 3032. A node that was cut off kept its busy workers

- **Found by** the tester who audited long faults.
- **How it showed.** Workers in long jobs stayed with an isolated node for 75 s, though they reached the others. Their jobs went to other workers.
- **Cause.** A node sent away only the clients that had a request open.
- **Fix.** It also advises a client that holds a claim on a shard which has been silent for 1.5 s. The libraries of every release follow such advice, and only once the other node has greeted them, so a shard that is really down moves nobody. The first version shared its timer with the move of waiting clients, which an isolated node resets at each tick. The simulation found that.
- **Tests.** `TestANodeThatIsCutOffSendsAwayAWorkerThatOnlyHoldsAJob` in `sim`.
- **Cost.** A client with fixed addresses, or one that reaches only a balancer, cannot follow advice.
