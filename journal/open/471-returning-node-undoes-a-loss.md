# 471. After an accepted loss, the return of an absent node stops the shards again

- **Found by** the tester of the operator's tools.
- **How it shows.** Two nodes go back to snapshots from before some reboots, and the loss is accepted while a gateway is down. When that returns, both restart as superseded, and no shard has a leader.
  Nothing is lost, and a second `--accept-loss` mends it. `status` advises a backup, which would give up more.
- **Cause.** The gateway remembers later starts of those nodes (`consensus/starts.go`), and an accepted loss skips terms but not starts.
- **Not attempted.** A start could be skipped by the clock, as a term is. But starts are what fences a copy of a folder, so a rehearsal's copy that had accepted a loss would then outrank its original for good.
  That would trade a stall for more of bug 93, and needs `models/twins.pml` to be extended first.
