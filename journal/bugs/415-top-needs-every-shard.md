# 415. `top` needed every shard if its pattern had a second float field

- **Found by.** The tester of clients and connectors.
- **How it showed.** With two nodes of five down, `top` timed out for all six bags that `scan` could read.
- **Cause.** Bug 248's fix left each other `?float` open, to find the tuples that have an int there.
- **Narrowed.** With up to three other `?float` fields, each bag that could hold the best is asked by itself, in Go and Python. Strict types (`--strict-types`, `strict_types`, `StrictTypes`) ask only the pattern's own bag, as 0.2 did, and are the upgrade step.
- **Fix.** A space that is made or emptied at cluster version 4 hashes floats as ints, so those bags share a shard (`tuple.TestIntsAndFloatsShareAShardExceptInOldSpaces`). Matching stays typed.
- **Why older spaces still wait.** Their tuples never move, and a score of -11 is in another bag than -7.5, mostly on another shard. While that shard is down, a space with such a tuple and one without look the same, and `top` must answer differently for them (bug 34). Answering after a grace period would give a worse result as the best. An outage may cost time, but no right answer.
- **Test.** `ranking.TestOnlyTheBagsThatCanHoldTheBestAreAsked`, and Python's `test_top_asks_only_the_bags_that_can_hold_the_best`.
- **Cost.** 4, 8 or 16 searches of one shard each replace two searches of all shards. A pattern that is open anyway makes that many open searches.
