# 445. A named open take is refused, and a node that its client had left runs it later

- **Found by** the tester of the second round of fixes, on a lead from the fixer of 423.
- **How it shows.** One node's disk is full, and a link holds up the take's first copy. The client moves on, and gets `disk_full`. Once there is room, the first copy takes the tuple. A retry with the same ID fetches it.
- **Cause.** The name's home shard enters the attempt, and the attempt's own shard refuses it and records nothing. The late copy finds the attempt in force, and commits it. By reading, `overloaded` goes the same way.
- **Fixed from cluster version 3.** Unless the request is `fresh`, its gateway closes the refused attempt as missed on its shard, and has the home shard record the ending as in 423. Only then does it pass the refusal on.
  If another copy has won meanwhile, the client gets that tuple. The name stays open. Before, 8 of 12 refused takes removed their tuples, and now none does.
- **Test.** `gateway.TestANamedTakeThatMayHaveACopyElsewhereIsRefusedOnlyOnceEveryCopyHasEnded`.
- **Cost.** Two more logged commands for a refused named open take that was sent again, or by HTTP or a client of 0.2. The miss is a small record on the full disk. No format changes.
- **Still open before version 3,** where a home shard cannot record such an ending. The case now keeps one node on 0.2, and 12 of 12 refused takes remove their tuples.
  Saying `outcome_unknown` there takes two facts that nobody has together. A client knows that it has resent, but not that the pattern is open, so directed takes would lose their refusals.
  A gateway knows the pattern, but cannot tell a resent copy from the first one of HTTP or of a client of 0.2. A new field in the refusal could tell the client. That was not tried.
