# A review of priorities, delays, moves, ranges and the latest shortcuts

An independent review of the changes since 12f5302. Several people wrote them side by side, so it looked first at the places where two features meet.
Each bug was found by reading.

## Bugs

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| A `wait` over several shards could return although a delayed job had just been stored. | After a change of leader, the watches of a pattern share its mark's token, so any of them confirms a recheck. That was safe while a new tuple answered them all. A delayed one answers only a wait's. It also takes a reader of the same pattern, and the loss of that answer. | A wait's token differs from the mark's in one bit. | `TestAWaitHearsOfATupleThatIsDelayedAfterItBegan`, and the planted `probe-confirms-a-wait` |
| An interrupted `cancel` could make a delayed tuple appear at once, and an interrupted `parked drop` could have its jobs run again. | The Go library writes back what an abandoned take has won, and can write only waiting tuples. | Nothing is written back from those two areas. | `TestADiscardedTupleIsNotPutBackAsAWaitingOne` |
| A move to another space on a full disk hung, with its batch in the outbox where nobody could take it. | A move is a take, and takes go on when a disk is full. Deliveries do not. | It is refused with `disk_full`, like a finish. | `TestAFullDiskRefusesAMoveThatCouldNotArrive` |
| An early notice could hold for a job that was younger than it, or be dropped for no reason. | It looked for the picked job's number in the bag of priority 0. | It looks in the job's own bag. | `TestANoticeDoesNotHoldForAJobThatIsYoungerThanIt` |
| A named `release` or `fail` that was repeated with another delay succeeded, with the first delay. | The digest left the delay out. | It is part of the digest. | `TestANamedRequestMustRepeatItsDelay` |

Each test fails without its fix. The first had a predecessor that could not have failed, because its probe had another pattern than its wait.

For the wait I first meant to take the token from the other watches when a delayed tuple comes. Their probes would then have started again for as long as such tuples kept coming.

The guarantees now say that `top`, like `scan`, may see a tuple twice if a move changes its priority meanwhile.

## Read, with nothing found

- **Entries unpacked ahead** change only block boundaries, and no outcome depends on those. A compressed message never holds an update, so none is skipped. Marks spend the same budget on pieces as on a whole batch.
- **A bag's version** adds up its priorities. Each tail only rises, an empty bag's too, so an equal sum means no insert in any of them. Only probes are copied, and those get the match that an update would change.
- **Batches over several bags** make claims with consecutive secrets in different bags. A checkpoint joins claims only within one run, so each comes back in its own bag.
- **Reads that an early notice holds back** are served in the middle of an entry, and the shared copy of the last read is not set then.
- **The attester's** word is compared with a question that was asked after the call began. A withdrawn check is forgotten at once, so a late answer finds nothing.
- **Sifting and walks** trust the disk only while no checkpoint has ended since, and the buffers of emptied blocks are not reused while a sift runs.
- **Reused message memory.** No sender keeps a message, but no test would have noticed one that did. The simulation now wipes each message that it is given.
- **Released nodes** get none of the new commands, messages or record fields before cluster version 2. This was read, and not run beside the release.
- **Spaced reports** of claims keep to a quarter of each lease. **A move's** retries and cancellations wait for its receipts, and a dropped target refuses it.
- Also read: the two apply queues, rarer checkpoints, indexes before a transfer, the beat's two goroutines, the turn's budget, `held` and `set`.

A throwaway Python script compared a real cluster with a model, in one plain and two keyed spaces. It mixed priorities, delays, moves, ranges, `top`, counts, scans, batches over
IDs, claims, `requeue`, `wait` and `cancel`. Four such clients made 9,200 steps in 100 s on three nodes of 128 MiB, while a node was killed 16 times. A restored backup then had the same
waiting tuples, delayed counts and priorities. It found nothing. Each client ran one call at a time, so it could not have found the races above.

## Changes to the code's shape

- The follower that a gateway asks was a "witness", which elsewhere is a replica without data. It is now the attester. Tests still use the word in its everyday sense.
- The architecture page described a finish in an order that the code does not have, and left out the leader's part. It now has a numbered path. The glossary explains "notice", "pick" and the three kinds of "group".
- About 380 assignments and calls stood in the headers of `if` and `switch`. A syntax tool moved them out, apart from the usual `err` and `ok`.
- `loop.go` and `leader/waiters.go` each gave a job to a new file.
- A search for unreachable functions found none, and one for repeated code found only generated code, imports, tables and the signatures of Python's two interfaces.
- The designs that were tried before this work and dropped are now [recorded](../speed/not-adopted.md), with their models.
- Of 142 planted bugs, `late-finish-accepted` no longer compiled. The quick test checks only that each substitution's text is there.

## Left

- A move that is run again after an interruption does not wait for the first run's last batch. If that batch's target shard is down, the move ends with it still on its way, and `wait` in the target space does not know of it.
- A move still waits, with its batch out of reach, if only the target shard's disk is full.
- Once a signature has had a priority, the version of its bag changes with every write to the shard while one of its priorities is empty. That is safe, but a parameter with a priority is then read anew each time.
- "Gather" names three things: a batch over bags, leaders on one node, and workers on one shard. "Twins" names two: copies of a folder, and copies of a request.
- The detection of slow nodes, the placement of leaders, the worker loops' depth and the Python supervisor were only skimmed, or not read.
