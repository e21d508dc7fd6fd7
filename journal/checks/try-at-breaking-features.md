# A try at breaking the features of 0.4

Someone who had written none of them read their code, and used them through Python, the command line and HTTP. There were two local clusters: three nodes with 16 shards, and one node with tokens.

## What broke

| Where | What happened | Now |
|---|---|---|
| Groups in two spaces | One expiry parked members of both, and reported all to the first space. The other's last job never appeared. | Fixed |
| Groups and a cap | New members' notes cancelled those that the same command dropped, so the last job never appeared. | Fixed |
| Groups and `wait` | A report named only the finished jobs of its command. A `wait` for a member that was parked beside those could end before the last job appeared. | Fixed |
| Futures | A worker reused a function with its state, so four equal calls gave 1, 2, 3 and 4. | Fixed |
| Futures and a quota | One crashed call broke the whole executor. | Fixed |
| Futures and a pause | `cancel` hung. | Fixed |
| Quotas | A request ID can pass one. | [Bug 760](../bugs/760-drain-id-passes-a-quota.md) |
| Sums and wide bags | One sum became two tuples. | [Bug 761](../bugs/761-sum-splits-beside-a-wide-bag-of-ints.md) |
| Rejoining | A sound majority stayed without a leader. | [Fixed](../bugs/762-rejoiner-trusts-a-leader-that-has-moved.md) |

The tests are in `machine/reports_test.go` and `test_futures.py`. The first and third rows were found by reading, and shown only on a shard's machine.
The files of bugs [93](../open/93-clones.md#a-second-try-a-clone-that-was-suspended) and [242](../open/242-no-room-for-a-kept-snapshot.md#a-second-try-after-chains-and-sharing) say which of their claims fell.

## What held

- **Groups:** 262,143 members; several in one finish, with batches and history; request IDs; members that are drained, dropped, requeued or taken back; wide bags that narrow meanwhile, with a wide sum read by each last job.
- **A backup,** restored and restarted, with open groups in every state, a keyed space, a cap, a pause and a quota.
- **Watches:** resumed cursors beside moves and a cap, a cursor damaged at each character, another space's or pattern's cursor, a full output, and asyncio's cancellations.
- **Values:** a reference damaged at each character, another space's claim, a damaged cache, cancelled puts, a split batch, and a worker of two spaces.
- **Limited tokens** could not change a quota or share, or drop their space. They saw nothing of another space in history, values, watches, `status` or the metrics.
- **Bad input** for caps, quotas, shares, pauses, batches, groups and history was refused clearly.

## Oddities that were left

- A sum's first float moves its tuples out of a capped bag of ints, into a bag without the cap.
- A reference with a wrong size, but the right serial and hash, still deletes its value.
- A worker with `--exit-when-idle` leaves while its last jobs are hidden, even with `--until-done`.
- Python takes `batch=True` without complaint.
- By reading only: if a finish has written a group and its last job is still on its way, a `wait` for just the members may end before that appears.

## Not tried

Faults under load, a mixed cluster with release 0.3, `recover`, a full disk, the fairness of shares, joblib, `eval`, GPUs, persistent children in other languages, and the Go library by itself.
