# Continuous backup

## The problem

Every backup was whole and manual. A review put the loss of a site with 100 GB at the backups' interval plus 18 minutes, and two backups a second apart shared no file.
After a restore, a drain had to start a new folder, whose rows overlapped with the old one's. [The instant itself](backup.md) is caught as before.

## Logs or blocks

Only the last was built. The others were set aside on reading the code, and have no numbers of their own.

| Option | Verdict |
|---|---|
| Ship the logs, and publish cuts | Its cuts could be seconds apart. But a log has every claim, save and drained result, which the review puts at 1 kB a job. A restore must replay up to a day of it with the old release's commands. The nodes must keep their logs while the bucket is down, which is a new way to fill a disk. And it still needs whole bases, so there would be two mechanisms. |
| Share Pebble's files, or blocks by their hashes | Replicas cut blocks and compact files differently, so each change of leader would send a shard again. Hashing reads all the data each minute. |
| **Share tuples by their numbers** | Chosen. Partial snapshots already do that for a replica that lags. Any replica can follow any other's layer, the old blocks of a dense bag are not read, and the nodes keep nothing between backups. A whole backup is a chain of one, and so is a backup of any earlier release. |

The price is a checkpoint for each instant, so intervals of a few seconds cost more than logs would.

## What followed from that

| Problem | Answer |
|---|---|
| A partial snapshot repeats every record and small bag. | The command cuts those into bundles of about 64 at keys that their hashes pick, and leaves out the bundles that the parent has. They still cross from the node to the command. A change of 1% that is scattered evenly over such keys touches about half of the bundles. |
| Importing a chain layer by layer would write all the data once for each. | A restore puts the earlier layers' contents into a scratch file, and imports only the last. |
| Chains grow without end. | A new layer follows an earlier parent once 12 to 19 have one level, and a chain begins anew at twice its live size. No file is rewritten, so pruning only removes. The bounds differ by shard, so that merges do not coincide. |
| Another history gives the same numbers to other tuples. | Each cut logs a random ID, and a shard that has not applied that of the last instant is sent whole. See [forks](#forks). |
| Two commands share a folder, and a bucket has no locks. | One conditional write commits, and is also the fence for pruning, which touches only folders that were listed before it. No lease is needed, so a killed command can be restarted at once. |

## Forks

At first the command compared the cluster's branch, and the node its checkpoints' landmarks, as replicas do. We knew that this missed a fork in mid-term, and then saw it on real processes:
a node's files were put back in place, and both histories began their term with a backup. The restore then gave the other history's tuples, with no error. With a copied folder the test passed, since that gets a new branch.

| Option | Verdict |
|---|---|
| An ID in the catalog, written by the command | It needs no change to the nodes. But it misses a shard that goes back without the catalog, and an ID that reaches a clone after the original was read. |
| A running checksum of the log | It needs no randomness. But replicas that were upgraded at different times would never agree on it. |
| Checksums of the tuples that are left out | Each backup would read all the old blocks. |
| **An ID in the entry that proves the cut** | Chosen. It replaces both comparisons. |

Only the last was built. The guess needed three additions:

- Clones of a running node share its generator of random numbers. So the ID mixes a number from the command, which the kernel draws, with one that the node draws after the freeze.
- A list of the latest IDs would let backups every minute, or failed tries every 5 s, push out the ID of a daily folder. So a mark replaces the one that it follows, and a header keeps one for each of 16 folders.
- Before, any entry of a busy leader served as the proof. Now the cut needs its own, so that passes the limits on proposals.

It costs a whole backup when a command that loses a race has cut after the winner, and each time while the cluster's version is below 6.
One case is left: clones that are made in the milliseconds between the command's request and the freeze, and then both finish that cut with different states and the same random number.

Four planted bugs now belong to continuous backups, in `planted/bugs_backups.go`.

## Drains

Jobs that finished after the last instant run again, so their rows would come twice. Deleting the later parts after a restore fails once a reader has moved them, and
recognising rows needs a key that results lack. So a drain holds its part until a backup that began after its takes is stored. It learns that from two counters in the catalog, and uses no clock.

It could give up on a late backup. But a site that is failing often stops its backups first, which is just when the promise matters. So it waits, says so, and `backup --stop` ends that.

`models/backup_history.pml` holds with 4.9 million states, and its four broken variants fail. It was written after the code. The protocol lies outside the nodes, so the simulation does not have it.
The fault check's `backups` now adds to one history, and checks its files, but restores none.

## What the tests found

- A restore turned the column blocks of earlier layers into rows. A block that is wanted whole is now copied as it was stored.
- A drain with no saved take was first allowed into any cluster that was restored from its own. An older test refused that, since the first cluster may live on with the tuples. Now only a drain that waits for backups may.
- `TestBuckets/lost_site` once ran out of its two minutes for the last worker, beside two other suites on three cores, with round trips of up to 387 ms between its nodes. Nothing more of the cause is known.
- One run of `faultcheck --faults backups --duration 30s`, with the seed 2299928028, broke `live` with a move that waited over 5 s. It shared three cores with a compiler, and ended before any fault or backup had begun. It was not repeated. [Two later runs](../checks/ageing.md#fault-checks) reached the fault.

## Not built

- **A restore on all nodes at once.** One node still imports everything, and the others copy from it.
- Passing over old large values unread. Pebble reads a value with its key, so each backup reads them all.

## Measured

`bench/backups.sh`, with three nodes, 64 shards, the command and the load on three cores of a crowded machine. The backups went to a local folder. Each row is one run, or the range of three.

| Results | Backup | Sent | Seconds | CPU seconds, nodes and command |
|---|---|--:|--:|--:|
| 100 million, first build | The first | 2,274 MB | 13.7 | 24.9 |
| | Unchanged | 0.3 MB | 1.8 | 2.9 |
| | After a million more | 24 MB, or 1.05% | 2.0–2.3 | 3.4–3.8 |
| 60 million, with fewer chunks | The first | 1,364 MB | 26.0 | 20.2 |
| | Unchanged | 0.3 MB | 1.4 | 1.1 |
| | After a million more | 24 MB, or 1.7% | 2.0 | 1.5–1.8 |

The first build counted old blocks in full towards a chunk's size, so it made a round trip for each megabyte that it did not send. Now they count a 64th. Even so, 3.8 s is 2.1% of three cores' minute.

The campaign ran only beside the 60 million, for 20 s at a time, with a backup every 10 s. It did 3,119 and 3,159 jobs a second, against 3,118 and 3,016 without, and each instant sent 0.6 to 6.7 MB.
A compiler shared the cores, and the same campaign had done 8,600 earlier. So these runs show no cost, but could not show one of 5%. A restore of the last instant took 28 s, and had all 63 million results by count.

Not measured: a bucket, a real network, a million claims, and many large values.
