# 123. `--keep-min` and `--add` left a tuple of seven or more floats split

**Found by** the tester of the connectors.

**How it showed.** Two `best` tuples remained for good, and a read gave the worse.

**Cause.** The merge counted every mix of int and float in the first six numbers only.

**Fix.** The last merge finds the bags of a wider tuple one field at a time (`Merger.findBags`). Shorter tuples keep their directed counts, which need no other shard.

`finish` had a related fault: it merged in the space of `--space`, and not in the claim's. It now looks the claim's space up.

**Tests.** `cli.TestRulesKeepOneExactTuple`.

**Cost.** For tuples of over six numbers, two open counts for each field and bag when a worker exits. Those need every shard.
