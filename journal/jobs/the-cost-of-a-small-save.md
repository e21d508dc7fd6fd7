# The cost of a small save

## The problem

A million saves of 1 KB a minute cost six servers [180 µs and 10 KB of writing each](../speed/where-the-time-goes.md#a-million-small-saves), over three replicas. The limit is 3 KB, for the logs, and the target was 45 µs and 6 KB.

## How it was measured

A save's cost is the difference between `bench fleet` with and without `--save-every`, at that same rate of 16,600 a second. Three nodes and the fleet shared four cores of a busy machine, whose noise moved all parts of a profile by up to a third. Each figure is of one run, and every audit passed.

| Fleet | Flags | Measured |
|---|---|---|
| Saves are rarer than checkpoints, as in a real campaign | `--slots 300000 --job-length 30m --stock 2500000 --boot 18s --save-every 18s` | From second 60, for 60 to 80 s |
| A job saves about ten times between two | `--slots 20000 --job-length 30m --stock 50000 --boot 5s --save-every 1200ms` | From second 30, for 40 s |

The second fleet already met the target, with 38 µs and 3.6 KB, since a state that is replaced before a checkpoint is never written. It now takes 34 µs and 3.5 KB. The rest of this page is about the first.

## Where it went

These are µs a save over three replicas, from `perf`, less the same part of the run without saves. Only the first column's build had the compiler's profile, and the last column's had ten minutes of other changes too.

| | Before | With freed lists | And packed notes | The same, if no save is waited for |
|---|--:|--:|--:|--:|
| Pebble's compactions and statistics | 36.5 | 4.0 | 1.9 | 2.1 |
| Making and writing tables | 19.9 | 8.9 | 7.7 | 6.8 |
| Notes: capturing, encoding and compressing | 6.2 | 7.3 | 2.2 | 3.0 |
| Applying, with the copy, the checksum and freeing the old state | 9.7 | 11.8 | 8.4 | 6.0 |
| Collecting garbage | 10.6 | 9.4 | 5.7 | 5.3 |
| Sockets, TLS, Raft, the log and the scheduler | 13.3 | 28.6 | 32.9 | 22.2 |
| **In all** | **96** | **70** | **59** | **46** |
| **Written, KB** | **12.4** | **6.8** | **6.4** | **6.7** |

The sockets' row was small before only because that cluster was short of cores and of disk. It made a third of the syncs, and had four elections.

All four columns subtract one run without saves, which took 0.85 cores. A later build took 1.80 cores with saves, like the third column's 1.83, but only 0.66 without. **That pair gives 69 µs** and 6.4 KB. So the bytes are certain, and the time needs a quiet machine.

A save that is waited for was timed from Go, Python and a script, with 100 bytes, 1 KB, 16 KB and 20 KB. In three runs before and after, the medians' ranges overlapped in all twelve cases, but the noise was about 40%.

## Freed states

States were already written once, into tables of their own. But each checkpoint also wrote a deletion for every state that had been replaced. A few jobs always end early, so those deletions lay over all of a shard's live tables. Pebble weighs a table by what it deletes, and so merged them at once, copying states that had seconds left. Estimating that weight alone took 6.5% of the servers' time.

| Option | Verdict |
|---|---|
| Leave states in the log, which would reach 3 KB | Not built. A waiting job's state may live for days, so the log would need a cleaner, and snapshots, backups and mending a second source. |
| Put frees off in the replicated machine | Not built. It does not know where each replica's tables end, and quotas and mending count the same bytes. |
| Range deletions over whole checkpoints | Not built. By Pebble's source, each needs a table and its statistics, and a table that spans two shards is merged with all between. |
| **List the freed numbers, and cut a table out once all of it is listed** | Chosen. It gains 26 µs and 5.6 KB. |

The list is a small local key, which is stored with the checkpoint that frees. Reads, snapshots and mending pass over what it names, so no message or backup changes. If the list is damaged, mending takes all of that space's states from another replica. Release 0.6 would take listed records for live ones, so lists need cluster version 7.

Which records a table has is known only in memory. After a restart, on a short disk, once a space has been idle for a minute, or a minute after half of a table has gone, they are deleted as before. The pieces of large values take the same path.

**The price is disk.** A dead table stays for up to 10 s, and a half-dead one for a minute. The store held 630 to 760 MB for 300 MB of states, but 850 MB before, since Pebble deletes the inputs of compactions slowly.

## Notes

Each save wrote its claim's note as a map of about 100 bytes. That outweighed the claim, so every second checkpoint wrote all claims anew, each in an entry of its own. Notes with saves now share an entry, as differences from their neighbours. A note and its save are one object, a flag on the claim has replaced the list of changed notes, and a state of unchanged size leaves the space's count alone. Together these gain 11 µs and 0.4 KB. They were not measured apart, but the rows of checkpoints and compactions fell by 8 µs, and those of applying and garbage by 7.

## What lost, and wrong guesses

- **Larger checkpoints.** Counting replaced states as drained made them four times as rare ([the patch](the-cost-of-a-small-save-larger-checkpoints.patch)). No part of the profile fell against the others, and a node grew from 800 to 1,400 MiB. The cost is in the bytes, and not in the tables.
- I expected saves to travel alone. A machine's saves already share a request, and those share a round. Pebble's own log is off, and no save reads its note from the disk.

## What stands in the way

- **Saves that are waited for.** The benchmark waits for one in 16, so that its audit knows of confirmed ones. Those are two thirds of the requests, and each has its own round of consensus, as a lone `out` does. They cost 13 µs for each of all saves, or about 210 µs each. Holding them back would slow the save at a notice.
- **A state is written twice,** which is 6.2 KB with its keys and framing. Only the first option above gets below that.
- A save allocates 13 KB over all nodes, in the buffers of its messages and in each replica's copy. Reusing the copies should gain about 3 µs by the profile, but answers point into them.
