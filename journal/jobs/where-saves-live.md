# Where a saved state lives

[Saves and copies](saves-and-copies.md) settled who may save. This is how a shard keeps what they save.

[Storing a save once](storing-saves-once.md) has since made each small state a new bulk record.

## The problem

A million claims that each save 1 KB a minute may cost a quarter more than the seven cores that they keep busy, which is 105 µs a save over all replicas. They must not bloat memory or checkpoints. A state must also follow its job to another space, and outlive the space that it came from.

## Small states

| Option | Verdict |
|---|---|
| The bytes in the note | Not built. Notes of claims are in memory, which makes 1 GB on each replica. They would also be copied into every claim's record, scan page and answer. |
| A value for each save | Not built. It takes three commits, and a search of the store to delete the last one. |
| **One record for each job, which the note names** | Chosen. A save is one put over the same key, and a release moves only the note. A resumed run pays one more round trip, once for each preemption. |

At first a save made its claim's stored record obsolete, so the next checkpoint wrote the job's tuple again. A bundle of 10 KB would have cost ten times its state. Packs now have an entry for a note alone.

A save is part of a `Settle`, and no command of its own. Two commands under one request ID would overwrite each other's record, and the repeat of a release would then call its stored save lost. Release 0.5 fixes the arrays of `Settle` and `Take`, so the new fields are a prefix. A request without saves has the bytes that it had.

## Large states, and moves

A value's pieces are in its space, on up to 64 shards, and go when that is dropped.

| Option | Verdict |
|---|---|
| Leave the value in the old space | `move` and then `space empty` would lose every state. |
| Copy the pieces during the move | It needs a new protocol, and a batch would be gigabytes. |
| Refuse such moves | Safe, but a job that is being preempted nearly always has a save. |
| **Store states under a second ID for each space, which is never dropped** | Chosen. Puts, fences, backups and the mending after a recovery work on it unchanged. A move carries only the reference, and a message in the outbox deletes the value when the job ends elsewhere. |

The price is that a moved state counts against the old space's quota until the job saves again. My first choice of ID, the highest bit, was already that of spilled request records. The first real run also hung, since a leader waited for its catalog to learn of the second ID.

## When a job ends

Groups already notice that a command has taken a note and put it nowhere. Saves count in the same places, so no take, cancel, cap or update has code for them. A waiting job with a save [cannot be taken](../bugs/2462-undone-take-drops-a-save.md).

## Preemptions

The model clears only losses. But a worker with one slot does not share its claims, so its deaths were failed tries, and so is a fourth interruption. Notes now count those failures apart, and a save takes them back. The death of a run that has saved is a loss.
So a job that saves and then kills its worker each time is never parked. The cluster cannot tell that from progress, since a state is opaque.

## Figures

These are single runs, with the nodes and the clients on the same four cores of a busy machine.

| Run | Result |
|---|---|
| `bench fleet --slots 100000 --job-length 10s --warm-up 15s --duration 25s`, without and with `--save-every 6s --state-bytes 1000` | 1.35 and 1.81 server cores, for at most one save a job. That is 50 to 60 µs a save, or 12 to 14% of seven cores at a million saves a minute. Most of these states end before a checkpoint. |
| `BenchmarkSmallSaves`, with 300,000 claims, one save to a request, and 16,700 a second | 109 µs a save, twice, and 146 µs with 400,000 claims while other tests shared the cores. That includes all that an otherwise idle cluster spends on its turns. Storing the saves and their checkpoints was 17% of the profile. |
| The same, for memory and disk | A node's resident memory rose by about 0.5 GB with either number of claims. Notes and their saves were about 320 bytes a claim of the live heap. Each replica wrote 5.5 to 6 KB a save, with its log and compactions. |
| `BenchmarkLargeSaves`, with 500 claims on six nodes | 104 MB/s, with the four cores saturated, and a neighbour's p99 of 363 ms. That is 4.7 server cores for 150 MB/s, over half of it in system calls, and 2.7 bytes written for each byte on each replica. |

So 150 MB/s on six real servers is an estimate, and has not been run. A bag with one shard puts all its 2 MB states on the same eight shards, since a value's pieces follow its home. That may load the servers unevenly.

## What the checks missed

The simulation's runs were at first too short to outlast a checkpoint, so it missed a planted bug that left saves out of them. With longer runs it catches that, but first at its 52nd seed, so a scripted test holds it.
