# 262. `rdp` and `wait` missed a moved batch that had not arrived

- **Found by** the tester of the fixes of reads and moves.
- **How it showed.** After the target's shard and then the source's had failed, `wait` ended in the new space, and 65,536 jobs appeared later.
- **Cause.** The target knew nothing of a batch in the source's outbox.
- **Fix.** A batch leaves only once its targets have stored an announcement, and they hold back "none" until it has arrived or is withdrawn. See [the design](../requests/batches-between-spaces.md).
  If an operator gives up writes of the source, it may forget a shipment, so a target reminds it of an overdue one.
- **Tests.** `leader/shipments_test.go`, `gateway.TestACancelEndsAnOpenMoveThatWaitsForItsTarget`, and the simulation, which looks for a tuple in both spaces during its move.
  The bug's case emptied the new space with a `cancel` that had to succeed. That now waits for the batch too, since a 0 would be the same wrong answer, so the case was rerun with a `cancel` that may time out.
- **Cost.** Large moves between spaces take up to twice as long. A probe without a match waits for a batch that may bring one, and so for its source if that fails just then, even if no tuple had left. New in cluster version 3: two commands, a kind of message, and two lists in the ledger.
