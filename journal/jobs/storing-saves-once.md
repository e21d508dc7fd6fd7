# Storing a save once

## The problem

In [the whole bill](../speed/whole-bill.md#saves), a save of 1 KB cost 110 µs, and each replica wrote 4.3 KB for it. A large state was written 2.8 times, and 5.5 times in a longer run on six disks. A wave of 12 GB stored 9 GB of pieces, but only 1,349 of its 5,976 states.

## The limit

A replica must write a state twice, to its log and to a checkpoint. A save of 1 KB also crosses the kernel five times on the network, so it takes eleven copies over three replicas. At about 1 µs each, and 2 µs on each replica for its claim's note, that is about 17 µs, or 0.3 cores for a million a minute. This is a count, and not a measurement.

A million slots with jobs of 30 min keep only 0.7 to 1.05 cores busy without saves. So against that base, even the limit adds over a quarter. Against the 8.5 cores of jobs of 10 s, the mark is 127 µs.

One node's profile, with 300,000 slots at the same rate and its folder in memory, had 29 µs a save. Of those, 6.7 were the checkpoint, 5.7 applying, about 4.5 sockets, 2.9 the collector and 0.9 compactions, which had hardly begun. No one part dominates.

## The store

| Option | Verdict |
|---|---|
| Pebble's value separation | Not built. Version 2.1.7 refuses to ingest a table with blob references, and the store only ingests. So the first compaction would still copy every value. It also needs a new table format, and the scrubber and the salvage know only tables. |
| Small states as bulk records, in the map of changed records | Built first. The map and the sort of its keys took a fifth of the profile, as before. |
| **Bulk records in lists, with tables of their own** | Chosen. New records need no map and no sort, and their table overlaps nothing. Neighbours that are freed share a range deletion. |

A store in memory with 500 MB of values replaced all of them twice, the oldest first but one in thirty at random. This is what its compactions copied for each byte replaced, in one run each:

| When freed ranges are swept | Copied | Largest size, MB |
|---|--:|--:|
| Each minute | 3.09 | 591 |
| **Once the space has stopped replacing them** | 0.00 | 580 |
| The same, and tables end at every 128th number | 0.21 | 673 |

One early death stretches a sweep over everything that is live. The old code swept after every checkpoint. Left alone, Pebble drops whole tables under range deletions. It reclaims scattered small records later: a quick test held five generations of them before its statistics had caught up.

## Waiting

- A small state that nobody waits for may now linger at its node, so that saves share rounds.
- A wave collapsed because each connection had 32 MiB under way, and each of a save's four requests queued behind that. It now begins with 4 MiB, and takes more only while its puts are quick. A fixed 4 MiB would give a site 240 ms away only about 5 MB/s a machine.
- The floor that a gateway's window gives to loads and pieces now shrinks while they queue. Its gain has not been measured alone.

## Figures

These are single runs on 32 cores and one disk, of 194403e4 and of all these changes together.

| Run | Before | After |
|---|--:|--:|
| `BenchmarkLargeSaves` with 900 claims: MB/s | 150 | 185 |
| Bytes written for each byte on a replica | 2.72 | 2.32 |
| The neighbour's p99, ms | 746 | 866 |
| Runs that resumed after a wave of 2,912 states of 2 MB, with a notice of 20 s | 1,142 | 2,363 |
| That run's largest node, MiB | 2,016 | 1,208 |

The host was busy in the later large run and in the earlier wave. The neighbour's median is now 42 ms, so its p99 comes from stalls and not from the queue. A guess is that checkpoints fall behind on the shared disk, which stops all applying. Admit pieces by the store's backlog next.

The million slots with saves ran too, but a time limit ended both audits, and so they printed no figures.

A bag widens only by its number of tuples, so a campaign of under a million jobs has all its small states on one shard. That is not mended.

[The cost of a small save](the-cost-of-a-small-save.md) has since ended the compactions of replaced states.
