# 313. Python collectors that closed kept a full disk full, even after `space empty`

- **Found by** the second tester of the core.
- **How it showed.** A collector connected, took one batch and closed, 1,150 times. The space was then empty and 1.2 GB were still in use, so every `out` was refused. `space empty` did not help.
- **Cause.** A shard keeps a slot's last answer for a day. Python's `close` did not acknowledge large ones as Go's does. They were then moved to the store under an ID that no drop touched, where an acknowledgement no longer found them.
- **Fix.** Python acknowledges them when it closes. Answers that are moved to the store lie on a shelf for their space (`machine/shelves.go`), which a drop or an acknowledgement frees. A drop also frees those in memory.
  So `space empty` also frees what killed or older clients have left.
- **Tests.** `TestTheTuplesInRecordsLeaveTheDiskWithTheirSpaceOrTheirAcknowledgement` in `machine`, and `test_a_close_acknowledges_large_takes_that_cannot_be_undone`.
- **Cost.** A close after a large take waits for one more round trip to its node. Shelves are part of cluster version 3.
