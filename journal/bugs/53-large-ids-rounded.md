# 53. `--keep-min` and `--add` rounded large IDs

**Found by** the reviewer of the clients.

**How it showed.** After one job printed `nan` as an ID, the best named 1.152921504606847e+18, and two molecules' sums were merged.

**Cause.** Every int became a float in a field that had held one.

**Fix.** An int beyond 2^53 stays an int, unless it is the sum itself (`worker/large.go`). Its tuple stays in a narrower bag. Before a worker exits, it converts the other fields there, compares the best tuples of all bags exactly, and removes the worse. Failing the try was rejected, because one early `nan` would then park every job with a large ID.

**Tests.** `cli.TestRulesKeepOneExactTuple`.

**Cost.** Only where large ints and floats share a field: each worker scans those bags when it exits, and until then there may be two best tuples.
