# 473. Large HTTP writes take a node of 128 MiB to twice that

- **Found by** the tester of the suspicions that had no case. Release 0.2 was reported at over 200.
- **How it shows.** 32 callers send requests of 4 MB. With one bag and busy cores the peak is 177 MiB. With a bag for each caller it is about 280, on idle cores too. No node died, but none had a cgroup's limit.
- **Wrong guess.** A starved collector. Heap profiles show that the memory is live.
- **Cause.** The log's cache and its unwritten bytes may each reach 64 MiB, whatever `--memory` is. And about 140 MB were received messages and Raft entries.
  By reading, each replica's `toApply` pins a batch while the store is backlogged, and Raft bounds that only for each group.
- **Attempt.** Both bounds of the log became a sixteenth of `--memory`. That was not enough, and was undone. Each row is one run.

  | Peaks of three nodes, MiB | Before | With it |
  |---|---|---|
  | One bag, busy cores | 171, 175, 168 | 150, 172, 157 |
  | A bag for each caller | 282, 267, 275 | 264, 273, 273 |

- **Not tried.** One budget for a node's entries that wait to be applied.
