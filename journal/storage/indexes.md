# Indexes that build themselves

[Sorted runs](sorted-runs.md) have since replaced the indexes that are described here.

## The problem

A pattern such as `("result", 17, ?int, ?float)` must be answered within 5 ms among 2 billion tuples, present or absent,
and `("counter", 17, ?int)` 500,000 times a second among thousands. Nobody declares an index. An earlier trial had put one
random index key per tuple at 6.8 µs, twenty times what the loop can spend on a result. The machine and the data are those
of [storage.md](storage.md).

## What both kinds share

An index only names places where a match may be, and each is checked against the bag. So removals never touch an index,
and a stale one is slow but right. Appends do not touch one either: it covers a bag up to some number, and a search scans
the rest. That is also why answers are right while it is being built.

An index is built once scans for its fields have wasted about what building would cost. Scans near the tail of a large bag
do not count, since followers make those when they check a logged "none". In a large bag only blocks with no match count,
so an export of one tuple in 22 builds nothing. An index goes when most of it is about removed tuples, or when it has not
been used for 5 minutes, or 6 hours if it has reached the disk.

## Small bags: hash → tuples, in memory

Up to 262,144 tuples with the default budget. Searches extend and prune it.

| Work | Time |
|---|---|
| Find one of 1,000 parameters | 0.29 µs |
| Find, remove and append, 1 counter | 0.35 µs |
| The same, 5,000 counters | 1.4–1.6 µs |
| The same, 200,000 counters | 3.8 µs |

## Large bags: hash → blocks, on disk

A posting is 32 bits of hash and the place of a block, so a job's 22 results share one. Sealed blocks are hashed off the
loop into sorted segments, and about a million postings at a time go to disk. The question was how to turn them into keys.
With 52 million random postings (`alternatives_test.go` in commit f663ee8):

| Layout | Write and compact, ns | Disk, B | Written, B | Lookup p50 / p99, µs |
|---|---|---|---|---|
| A key per posting | 1,598 | 18.8 | 80 | 47 / 280 |
| A key per 18 bits of hash, then segment | 451 | 8.7 | 34 | 45 / 285 |
| **A key per 14 bits of hash, then segment** | 127 | 6.4 | 30 | 87 / 363 |
| A key per 10 bits of hash, then segment | 80 | 6.1 | 32 | 124 / 2,055 |
| Segment first, so nothing is ever compacted | 75 | 6.3 | 6.3 | 597 / 2,261 |

Segment first writes least, but a lookup reads once per segment, and 2 billion results make about 90 of them. With the hash
first, Pebble's compactions do the merging, and a lookup is one short range that is already in the bag's order.

A segment goes to disk only when the tuples that it describes are in a checkpoint. Otherwise a crash could bring back a
tuple that had been removed before it was indexed, and the index would hide it.

The first builder decoded every field and took 184 ns a tuple. Decoding only the indexed fields, and only when they differ
from the previous tuple's, brought that to 104 ns. When every ID is different, sorting dominates and it is 375 ns.

Until the index is there, a probe scans. Nearly all of a scan's 53 ns a tuple on the loop was decoding fields. However a whole
number or a string is encoded, its last byte is the same, and comparing that byte first brought it to 18 ns.

| Results | Index on disk | Present, all 22, p50 / p99 | Absent, p50 / p99 |
|---|---|---|---|
| 1 million | none yet | 11 / 55 µs | 1 / 4 µs |
| 10 million | none yet | 42 / 126 µs | 5 / 9 µs |
| 100 million | 0.27 B a result | 134 / 560 µs | 23 / 82 µs |
| 20 million, every ID different | 6.5 B a result | 138 / 428 µs | 51 / 161 µs |

## The first answer

A first probe scanned on the loop at about 60 ns a tuple, racing a build on one core that read the same blocks. Now:

- A search that comes to the end of what is covered waits for the next round of the build, and the loop is free.
- A round is one piece for each of three quarters of the cores. Pieces are cut by sequence number, at the width that the last one managed.
- A tuple that begins like the one before, up to its last indexed field, is skipped with one comparison.
- Postings are sorted by radix.

With three nodes on 4 CPUs and 30 million results, the first probe took 2.2, 1.6 and 1.7 s before and 0.69, 0.73 and 0.76 s after. The index
was complete after 2.1 to 2.9 s before, and now is when that probe ends. A parallel scan without the index was not built: most of either's time
is decoding blocks, and the index needs them decoded anyway.

In two runs, probes stood still for about 5 s soon after a campaign began, which is as long as a build took there. The likely cause is that the
shard's leader moved. Leaders did move at that point of other runs, but I never saw both at once. The leader now logs, once a minute, each
large index that it uses, and the other replicas build it a piece at each tick. At first they built on a whole core each, which on those
shared CPUs raised the next seconds' p99 to between 5 and 15 ms.

## Large tuples: a digest beside each block

With 200,000 tuples of 1 KiB on nodes with 128 MiB, the fault check's first lookups by a new set of fields took 5 to 9 s during faults. I had guessed at loop turns
and small pieces. A log of each round showed that the loop mostly added a few milliseconds to a round, and that the cost was reading the bag:

- A build took 0.4 to 0.7 s on nine goroutines, 3 to 5 s of their time in all, and about 28 garbage collections. Each block was decoded into a new buffer, on a heap at its limit.
- Its first round guessed too wide a stride, read half of the bag and kept 4% of it. Before that, the search had scanned 32 MB to earn the index.
- Every replica did this for each of seven sets of fields, again after a rebuild, and for the last third after each restart.

| Option | Verdict |
|---|---|
| Answer a pattern from an index on some of its fields | Not built. Three of the seven sets would still read the bag, and so would every rebuilt replica. |
| Index all later fields in one pass | Not built. It reads the bag once on each replica, and keeps postings that nobody asked for. |
| Run the whole search off the loop | Not built. The loop was not the cost. |
| **Save a hash of each field of each tuple beside its block** | It is written with the block and travels in snapshots, so it is there after any restart, rebuild or change of leader. |

An index's hash is now made from its fields' hashes, so a digest serves any set of fields. Only a block at least 16 times as large as its digest gets one, which
leaves small results as they were. Such a bag earns an index after a sixteenth of the waste, and a search starts the build itself and not at the next tick.
Blocks with no digest are decoded into one buffer for each piece.

The same build now takes 20 to 50 ms and one or two collections. The table is of `faultcheck --nodes 4 --shards 96 --deep 200000` on 12 cores of a busy machine.
"First" is the first four lookups of each set of fields.

| Code | Seed | Faults, length | First: median, longest, s | Longest of all, s | Verdict |
|---|---|---|---|---|---|
| Before | 1298132740 | all, 100 s | 0.39, **5.6** | 6.9 | Failed at 93 s, on such a lookup |
| Before, with the log | 1298132740 | `replace`, 60 s | 0.48, 1.4 | 4.4 | Passed |
| After | 1298132740 | `replace`, 60 s | 0.07, 1.3 | 2.5 | Passed |
| After, with the log | 1298132740 | `replace`, 60 s | 0.05, 0.30 | 4.7 | Passed |
| 2817a1e | 1298132740 | all, 10 min | 0.11, 0.96 | 5.7 | Failed at 541 s, on an open `inp` during a drain |
| 36152a7 | 1827855435 | all, 10 min | 0.02, 2.6 | 6.6 | Passed |
| eac69b7 | 475448946 | all, 10 min | 0.03, 0.34 | 6.5 | Failed at 181 s: a retry of an acknowledged take got its tuples again, not "unknown". 9aa6125 is the fix |
| a816576 | 364122637 | all, 10 min | 0.04, 1.2 | 6.4 | Passed |

After the change, every lookup over 2.5 s overlapped a fault, such as a storm or a cut, and the check found none of them late.

| Cost, on the same busy machine | Before | After |
|---|---|---|
| A tuple of 1 KiB: on disk; written, with compactions, B | 1,065; 1,065 | 1,082; 1,130 |
| Saving one, off the loop, two runs, µs | 2.8, 2.0 | 2.9, 3.2 |
| `bench deep`, 100 million results, one node: first probe, three runs, s | 0.72, 0.82, 0.80 | 0.45, 0.68, 0.61 |
| Disk for a result, B | 13.2 to 13.3 | 13.2 to 13.3 |
| Results stored, millions a second | 22.5, 17.8, 18.9 | 25.7, 15.7, 16.4 |
| Campaign, empty; full, one run, jobs a second | 92,000; 85,000 | 103,000; 99,000 |

## Bugs found

- **A full disk leaked indexes.** The write that deletes an expired index failed, and was not tried again before a restart.
  The property test found the keys left in an emptied store. Deletions are now retried, unless a new index has taken the name.

## Known weak points

- A replica that has just been rebuilt has to build the index if an election makes it the leader.
- A lookup reads 1/16,384 of the postings. That is 33 KB for 2 billion results at 22 to an ID, and would be 730 KB if
  every ID were different. The latter was not measured.

## A small bag of large tuples, on a cold leader

On real machines, with default memory, lookups among 100,000 tuples of 1 KiB took 5 to 15.6 s in five places, soon after a power cut on all servers or the return of the slowest one. The local check had not shown it, because with 128 MiB that bag counts as large.
Counted by tuples it was small, so its index was the exact one, which reads the whole bag through the loop. A follower holds only the blocks that it has changed, and reading ahead stops at each of them, so a new leader
waited once for every gap: thousands of turns of a busy loop. That fits the slowly rising memory of the new leader, but I did not trace that run.

A bag with digests now counts sixteen times its tuples when the kind of index is chosen. With 1,000 gaps in 40,000 tuples, a first lookup waits 126 times, and before it waited 999. Tuples just too small for
digests are still read gap by gap, in bags of up to 262,144.

At the check's usual rates, one machine does not show the stall: two seeds had longest lookups of 4.0 and 2.9 s before, and 3.5 and 4.2 s after. Longer turns do. With three nodes on three cores, `--jobs 4000 --ops 4000`
and 130 s of `power-all,failovers,freeze --hold 3s`, the two builds ran side by side on seeds 7 to 10. The times include the outages.

| | Longest lookup, s | Lookups over 5 s |
|---|---|---|
| de0fbb2 | 7.0; 8.6; 7.4; 15.0 | 15; 5; 3; 6 |
| f3ea6b2 | 5.7; 5.1; 5.8; 6.0 | 4; 2; 6; 3 |

## Which index

A search uses a finished index on some of its fields until its own is ready, and what that wastes still counts towards its own. So an index on
a field with two values does not keep a better one from being built. A ninth set of fields replaces the idlest index only after it has wasted
two whole scans while that one went unused. Plain least-recently-used was rejected unmeasured: nine sets in turn would rebuild an index for every search.
On 10 million results, look-ups by a ninth set that contains an indexed one take 3 ms.

## Indexes before a planned transfer

A copied replica has no index, and heard of the leader's only at their next use, up to a minute later. The planner hands it leaderships after 3 s. Sending postings in snapshots was not built: it changes a released
format, and does nothing for a replica that has let an index expire. Instead a leader names the indexes that it has used lately to its successor, and gives way when that answers that it has them. No state is kept
but when the asking began, since the planner and a drain repeat their wish anyway. After 5 min the transfer goes ahead, so that a full disk cannot hold up a drain. A node that stops or is slow waits 60 ms, which only lets it prefer a successor that is ready.

At first "ready" meant that the index reached nearly to the bag's tail. A build stops at the last live block, so a bag whose newest tuples had been taken held up a drain for the whole 5 min. The simulation with small thresholds found it.

## A bag for each tuple

With an ID first, 3 million tuples are 3 million bags. A batch held one signature, so `cancel` removed 898 a second. Packing such bags into shared blocks would suit them best, but changes placement or the stored format. Two smaller changes did enough.

- **A batch goes on to further bags** with the same types, up to about 500 in a turn. A batch used to have one signature. A flag for the tools alone would have kept that, and left every program's own takes slow.
- **A walk keeps the records that it reads ahead.** It used to read them only to warm Pebble's cache, and then seek twice for each bag on the loop, which was 70% of a search's profile. It also drops, off the loop, the small bags that have no match.

Three nodes on 12 CPUs of a busy machine, with 2.5 to 3 million tuples `(id, "done", n)`, one run each:

| | Before | Batches | And kept records | And four takes in flight |
|---|---|---|---|---|
| `cancel`, tuples a second | 898 | 49,500 | 61,000 to 87,000 | 90,000 to 92,000 |
| `scan`, tuples a second | | 62,000 | 240,000 | |
| `rdp` by a later field, absent | | over 6 s | 0.14 s | |
| `count` by a later field; `top` | | | 0.10; 0.12 s | |
| `export`; with `--drain`, tuples a second | | | 180,000; 73,000 | |

Beside a `cancel`, a tiny `out` has a p99 of 19 ms with one take in flight and of 26 to 28 ms with four. Halving the bags of a turn from 1,000 changed neither that nor the rate much.
With all three nodes on four CPUs that other work also used, and one take in flight, `cancel` removed 20,000 a second.

## Taking by content

1,024 callers each take one of 5 million jobs at a time, on the same nodes:

| Takes a second | Before | After |
|---|---|---|
| In order, with no value | 332,000 | 339,000 |
| By ID, ascending | 51,000 | 128,000 |
| By ID, at random | 35,000 | 66,000 |
| By ID, at random among 200,000, which are indexed in memory | | 113,000 |

Each take by ID looked into the index on disk and then read its block, even if that was in memory, with iterators of its own that opened every table again. Now a lookup skips the block if the last one's was cached,
and fetches that have queued share one set of iterators.

Taking by content still misses the rate in order. With ascending IDs, 29% of the profile is the index on disk, and 38% the loops, where each new pattern is parsed, routed and given a group. At random, each of the three replicas also reads and decodes
16 KiB to remove one tuple, which was 40% before the change. Logging the tuple, so that followers could remove it unread, would save two of those reads. It was not built, because a mask is written by slot, and only the block knows the slots.
