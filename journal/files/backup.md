# Backup at one instant

## The problem

A finish commits on its job's shard and reaches the others later, through an outbox. Shards copied at different
moments can therefore hold a job's results with the job still claimed, or neither the parcel nor its effects. A
backup needs one instant of all shards, while the campaign goes on.

## Catching the instant

Only the last of these was built. The others were set aside on reading the code, and have no numbers.

| Option | Why not |
|---|---|
| Leaders hold proposals, drain, checkpoint, and confirm through the read barrier | The pause includes a commit and a barrier, and it touches `leader`, `link` and `command` |
| Pin checkpoints first, pick log indexes in a pause, and copy the log between | Needs log retention for backups, and a replay in the restore |
| Leaders stop *applying* | Chosen |

Nothing leaves a shard before its leader applies it, so there is nothing to drain, and the log keeps replicating
during the pause. A checkpoint captures in memory before it writes, so the pause needs no disk, provided that none is
already running; a first round sees to that. The proof that each leader still led comes after the pause. It is an empty
entry, because the read barrier's tickets belong to the state machine.

Chunks are fetched by node and not by shard, so a leader or replica that moves during a long copy does not end it.

## Restoring

`serve --found --restore DIR` was the first plan. It would have to import inside a running node, where a crash between the
catalog and the last shard leaves groups that would be founded empty. And the flag, left in a service file, would bring an
old backup back after a disk was replaced. So `restore` is a command of its own that works offline, and makes a one-node
cluster whose groups lack voters. The planner adds them. "Being restored" needs no stored flag: it is a group that has
never settled with all its replicas. The price is that the first node must hold all the data once.

## Measured

Three nodes, 64 shards, and the clients, all on 6 cores of a 32-core machine whose load average was over 70. The wait is the longest
update seen by four looping clients during one backup, beside the same for an equal time without one: the median, then the range.

| Data | Backups | Took | Longest wait | Without a backup |
|---|---:|---:|---|---|
| Nearly empty | 9 | 0.14 s | 8.8 ms (7.2 to 12) | 5.4 ms (3.2 to 23) |
| A campaign at 5,000 jobs/s, 5.6 MiB at first | 9 | 0.24 s | 17 ms (11 to 33) | 9.5 ms (7.2 to 16) |
| 20 million tuples, 1.3 GiB | 3 | 3.7 s (3.5 to 6.1) | 43 ms (38 to 45) | 37 ms (19 to 71) |
| During a load of 8 million, `--memory 128MiB` | 5 | 1.6 s (1.2 to 4.1) | 65 ms (21 to 114) | 22 ms (7 to 77) |
| 4,096 shards, 16 MiB | 2 | 5.5 and 6.5 s | 165 and 251 ms | 27 and 31 ms |

For the 1.3 GiB, once each: `--verify` took 2.3 s, `restore` 7.0 s, and three nodes served 5.3 s after they started. No
command used over 50 MiB.

Restoring many shards is slow, however small they are: with 1,024, `restore` took 8 s and the copying about 7 s; with 4,096, 30 s and
about 3 minutes. The guess was that thousands of groups beating while they wait for a snapshot starved the copying. Letting only
128 wait at a time was no faster (2,527 shards in 2 minutes), so that was dropped. The cause is not known.

## What the tests can see

With the freeze taken out, the campaign on real processes still passed: on loopback the nodes capture almost together.
The simulated test, which delays orders by up to 30 ms while a baton goes round the shards, failed at once, with the counts
9 8 8 12 8 8. With the proof taken out, the test of a leader that was replaced unawares failed.

The tests' own first run started the test program in place of a node, which ran the tests again, and so on: `Options.Complete`
defaults `Binary` to the running program. The harness now names the binary first.
