# An independent review

An independent review went through the request path, the store, the log and both libraries' engines, and
compared what they assume with the source of their libraries. The bugs below were all found by reading. Tests that failed
before the fix are named.

## Bugs

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| Two adds to a tuple of exactly 1 MiB panicked at apply, so on every replica and at every restart. | An add can widen a number. The first made the tuple 2 bytes too long, and the decoder checked the size of stored tuples too. | Only input is checked for size. Refusing the add was no option, since a finish's updates cannot fail. | `TestAnAddMayWidenATupleOfTheLargestSize` |
| A reply with parked jobs had no useful bound: 1,000 jobs made 4 MB, and a full batch would make 256 MiB. A message over 64 MiB between nodes is dropped, so the call would be sent again for ever, and a take's jobs be gone. | A batch counted tuples' bytes, and not their errors'. | At most 256 parked jobs in a reply. | `TestParkedJobsWithLongErrorsComeInBoundedReplies` |
| A shard's ledger, one record, reached 6.9 MB after 4,000 jobs with long, distinct first fields. Past 64 MiB, no snapshot of the shard could be sent. | It held the whole key of every bag with a failed job, and of 1,024 bags with a finished one. | Failed jobs are counted in 1,024 buckets for each space, and long keys are not tallied. The same jobs leave under 16 KiB. | `TestJobsWithBagsOfTheirOwnKeepTheLedgerSmall` |
| Each short-lived client left its last answer, up to a whole batch, in every replica's memory for a day. | Only the number of records made a shard crowded. | 32 MiB of answers do too. | `TestLargeAnswersAreNotRememberedForADay` |
| The Go library lost a tuple that a take won after its caller had left, if a disk was full. | It tried once to put it back. | It keeps trying, as the Python library did already. | `TestATupleIsPutBackOnceTheDiskHasRoom` |

Two more were fixed without first seeing a test fail:

- Given a token and no connection file, both libraries sent the token in the clear, before the node could say that it needs
  TLS. They now send it only over TLS, and a test in each language holds that.
- While 256 MiB waited for a silent shard, an `out` with a stray claim field could make its gateway allocate a table as long
  as that field's shard number. Only a finish's claim, which is checked, is looked at now. No test covers this.

## Odd requests

`TestOddRequests` in `internal/verify/sim` throws 1,200 requests a seed at a whole cluster: every operation, with spoilt bytes,
stray fields, reused names, forged attempts and cursors, and administrative commands. Each must end. Then each node is
killed in turn, and the tuples must stay the same. 250 seeds found nothing. A bug planted in how followers decode
entries was caught. Its values never put a tuple at exactly the
size limit, so it would not have found the first bug above.

## What the code assumes

| Of | The assumption | Finding |
|---|---|---|
| Raft | `Propose` copies its data, so a leader may reuse the buffer. | True in v3.7.0, but not promised, and a comment there proposes to remove the copy. The consensus tests now overwrite all that they propose. |
| Pebble | Damage to its manifest is reported. | False: it stops at the first bad record and opens an older state. The log names the entries that must follow each checkpoint, so the node either replays them or reports damage. `TestAStoreThatSilentlyGoesBackForgetsNothing` cuts the manifest every 13 bytes, after a checkpoint and after a snapshot. |
| Pebble | Its logger's `Fatalf` may return. | Pebble expects it not to. The store's records a failure first, after which nothing is saved or sent. |
| The file system | A new folder lasts once its files are synced. | Each parent needs a sync too. A backup synced only the nearest one, and now syncs all that it made. |
| msgp | Decoding into a used value clears absent fields. | It does not. The places that reuse a value clear it themselves. |

## Tidying

Nine waits on a context, three contexts that outlive another and four folder syncs became `internal/sys/pace` and
`internal/sys/durable`. A function that only a test used was removed, and `deadcode` reports no other.

## Left as it is

- A named take keeps its tuples on disk until the space is dropped or emptied, so `export --drain` frees no disk.
- A requeue of 65,536 jobs with long errors holds all those errors in memory for a moment, on each replica.
- A drop that is interrupted leaves some shards refusing the space until it is run again.
- A tuple that an add took past the size limit can be read and taken, but not stored again.
