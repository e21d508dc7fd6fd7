# 445. A named open take is refused, and a node that its client had left runs it later

- **Found by** the tester of the second round of fixes, on a lead from the fixer of 423.
- **How it shows.** One node's disk is full, and a link holds up the take's first copy. The client moves on, and gets `disk_full`. Once there is room, the first copy takes the tuple. A retry with the same ID fetches it.
- **Cause.** The name's home shard enters the attempt, and the attempt's own shard refuses it and records nothing. The late copy finds the attempt in force, and commits it. By reading, `overloaded` goes the same way.
- **Fixed from cluster version 3.** Unless the request is `fresh`, its gateway closes the refused attempt as missed on its shard, and has the home shard record the ending as in 423. Only then does it pass the refusal on.
  If another copy has won meanwhile, the client gets that tuple. The name stays open. Before, 8 of 12 refused takes removed their tuples, and now none does.
- **Test.** `gateway.TestANamedTakeThatMayHaveACopyElsewhereIsRefusedOnlyOnceEveryCopyHasEnded`.
- **Cost.** Two more logged commands for a refused named open take that was sent again, or by HTTP or a client of 0.2. The miss is a small record on the full disk. No format changes.
- **Fixed before version 3,** where a home shard cannot record such an ending. As with the `timeout` of [423](423-named-take-wins-after-its-timeout.md), the libraries turn these two refusals of a named take that has changed connections into `outcome_unknown`, with the node's reason.
  A take that was sent once keeps its refusal. So does one over HTTP, which stays on its node. With one node on 0.2, 12 of 12 refused takes removed their tuples, and now all 12 end as unknown.
- **Tests of that.** `session.TestANamedTakeThatWasResentIsRefusedOnlyWhereEveryCopyEnds`, and its twin in `test_engine.py`.
- **Its cost.** Until version 3, a resent directed take with an ID loses its true refusal too. A drain that has just changed nodes may then stop at a full disk, and must be run again.
  A library of 0.2 behaves as it did in that release until the cluster has version 3, since a gateway cannot tell its resent copies from its first.
- **Rejected.** A field in the refusal that says that the pattern is open. The node that refuses may run 0.2, so the field's absence would prove nothing.
