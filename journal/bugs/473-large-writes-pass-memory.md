# 473. Large HTTP writes took a node of 128 MiB to twice that

- **Found by** the tester of the suspicions that had no case. Release 0.2 was reported at over 200.
- **How it showed.** 32 callers sent requests of 4 MB, each to its own bag, and the nodes peaked at about 280 MiB.
- **Wrong guesses.** First a starved collector, but the memory was live. Then entries that wait to be applied, but those held under 8 MiB once they were bounded, and the peak stayed. A profile taken after the load had ended still showed 88 MB of received messages.
- **Cause.** Each replica kept its last entry alive, through the decoder and the slice of fields that it reuses. So a node held one large message for each shard.
- **Fix.** A node's replicas share one decoder, and `Machine.Leave` clears the rest after each entry. The entries in memory also have one bound for the node, in `consensus/entry_memory.go`, since Raft bounds them only for each group.

  | One run each | Peaks of three nodes, MiB |
  |---|---|
  | With admission alone | 267, 279, 282 |
  | And one bound for entries | 271, 280, 284 |
  | And a shared decoder | 233, 229, 238 |
  | And cleared fields | 146, 151, 154; then 156, 159, 146 |

- **What failed.** Taking the data out of every waiting batch made a follower that was only busy read each one back a turn later, and fall behind. A slice of 2 MiB now stays.
- **What is left.** The live heap is about 50 MiB, but the peak is still a fifth over `--memory`. The case allowed 160. The program itself is 33 MiB of that.
- **Tests.** `server.TestReplicasKeepNoLargeEntryInMemory`, `consensus.TestEntriesThatWaitToBeAppliedShareOneBound`.
