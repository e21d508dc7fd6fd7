# 438. A client that waited for shards on both sides of a partition was sent to and fro

- **Found by.** The tester of the fixes around partitions.
- **How it showed.** Each Python client in an open `take` made 7 to 8 connections a second until the partition ended.
- **Cause.** The pause between two pieces of advice to cross belonged to the connection, so each move reset it. The libraries' own pauses apply only to `move` replies.
- **Fix, test and cost.** As for [437](437-stale-advice-ends-claims.md). Such a client now makes 0.5 connections a second, as with 0.2.
