# 83. Waiting and many-shard requests pass `--memory` without bound

**Found by** a stress test, the reviewer of the server, and a record of requests under faults.

**How it showed.** 18,000 takes with open patterns of their own took nodes of 512 MiB to 1,336 MiB, with 383 elections, and half were not served in 105 s. So did 16,000 counts, or blocked reads with patterns of 1 MB.

**Cause.** Nothing counted a waiting request, or its calls and copies on each shard.

**Fix.** See [the accounts of memory](../requests/memory-accounts.md). The same 18,000 takes now peak at 373 MiB: 9,738 are served within 4.7 s, and the others are refused at once.

**Tests.** `gateway/account_test.go` and `leader.TestWaitersOfManyGatewaysKeepWithinTheirShare`.

**Cost.** A few additions for each read, take and claim. The count of a keyed bag starts at the end of its turn. While patterns take turns, a match may be found seconds late, and the node spends time asking its shards again. No format changes.
