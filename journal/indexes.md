# Indexes that build themselves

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

## Bugs found

- **A full disk leaked indexes.** The write that deletes an expired index failed, and was not tried again before a restart.
  The property test found the keys left in an emptied store. Deletions are now retried, unless a new index has taken the name.

## Known weak points

- A replica that has just been rebuilt, or has not finished its own copy, has to build the index if it becomes the leader.
- A lookup reads 1/16,384 of the postings. That is 33 KB for 2 billion results at 22 to an ID, and would be 730 KB if
  every ID were different. The latter was not measured.
