# One index of sorted runs

## The problem

There were three indexes, and each failed somewhere.

- **Minima and maxima** served ranges and `top`. On scattered values they rule out nothing, so every caller sifted the bag for itself: 20 `top`s a second among a million tuples. Only the leader had them. A `top` of a bag on disk waited dozens of times in a row, each time for a turn of a busy loop, and that broke the fault check's bound of 5 s.
- **A hash table in memory** served bags of up to 262,144 tuples, at 84 bytes a key. The size was judged for each part of a wide bag, so a node's parts together overflowed the cache and were built again for ever (bug 1840).
- **Postings in Pebble** served larger bags. A look-up in a wide bag still made 64 calls, each with a read off the loop.

[Indexes](indexes.md) and [ranges](ranges.md) have their history.

## The design

An index is a list of runs, each of which has the sorted (key, place) entries of one stretch of the bag. The key is a hash of some fields, or the ordinal of one number. As before, an index only names candidates, so takes never touch it.

- A run is cut into pages of 512 entries. For each page, memory keeps a **fence**: its keys, and the places that it names. Fences do what minima and maxima did for values that grow with time.
- A search goes through the bag in order. In each run it takes the index with the fewest candidates, and scans or sifts if none has few.
- `top` keeps its bands, and so its proof that replaced tuples are offered once. Only the cut is new: it comes from the runs, and holds about as many tuples as are asked for.
- An entry that a search finds dead is marked, so taking the best again and again stays cheap. Merges in memory drop such entries.
- Other cores build the runs, and all `top`s wait for the same round. The loop indexes only the last few tuples, and any small bag for a replica that is applying an update and cannot wait.
- A twentieth of a node's memory is for all its large indexes. Past that, runs go to Pebble and pages leave memory, followers' first. No index is dropped for want of memory.
- A hash's run has a Bloom filter of 13 bits an entry. A gateway asks each node once which parts may match (`Locate`), and watches those first. That is only the order of round one, so the probe's protocol and its model are unchanged.

| Option | Verdict |
|---|---|
| Hash first in Pebble's key, as the postings had | Not kept. It gives one seek for any number of runs, but ordinals do not spread over partitions. A wide bag's part has few runs, and filters spare most of those. |
| Walk the runs from the best end for `top`, as the review's prototype did | Not built. It needs its own rules for ties, waits and replaced tuples. |
| Ordinals for look-ups by an int too | Not built. Digests have only hashes, so a bag of large tuples would have to be read. An order that exists does serve such look-ups. |
| Cut the first `top`'s band from a sample, and build nothing | Not built. It needs several reads of the bag whenever the sample misleads. So a first `top` now waits for a sort, and followers build the order too. |
| Let sifting return the candidates' tuples | Not built. It never warms the cache, so each repeated `top` would decode a thousand blocks. |

## Figures

`bench/greedy` on a quiet machine, with three nodes on four cores, alternating with b61b6347. Each cell has the lowest and the highest of three runs of 4 to 8 s, after a warm-up. Every answer was checked. Other such clusters ran on other cores. The old ranges were probably still building their index in these short runs: the review measured 1,600 and 26,600 to 42,400 probes in 25 s.

| A second | Before | After | Target |
|---|--:|--:|--:|
| `top` of 1,000 among a million, wide | 11 to 21 | 440 to 479 | 600 |
| Among 990,000, narrow | 13 to 16 | 680 to 1,085 | |
| Range probes that find nothing, wide | 325 to 384 | 2,317 to 3,178 | 15,000 |
| Narrow | 1,895 to 3,684 | 77,750 to 112,805 | |
| Look-ups by 64 callers among 900,000, narrow | 36,288 to 43,917 | 32,890 to 39,038 | 30,000 |
| Among 3 million, wide | 2,505 to 2,990 | 7,931 to 13,113 | 30,000 |
| Among 14 million | 92 to 104 | 8,716 to 14,195 | 30,000 |

Three runs with 100 million gave no figure within their 75 s, which included a load by one writer. The runs, the filters and `Locate` were timed only together. Small requests beside the `top`s and the wide probes now wait longer, while far more of those are served: a p99 of 42 to 63 ms against 19 to 23, and 144 to 197 ms against 24 to 47.

On a busy machine, and before the filters, updating one of 5,000 counters took 5.4 to 7.5 µs against 3.5, and one of 200,000 took 14 µs against 18.

## What went wrong

- Each write of a run first carried two range deletions, in case an earlier index had left keys. They brought on compactions, which a test that counts reads noticed only on a busy machine. A write now looks first.
- With little memory, "caught up" asked for less lag than a follower ever built down to, so the leader never named its index to the others.
- The fault check uses seven sets of fields and three orders, which is over the limit of eight for a bag. Hashes and orders now count apart.

## What stands in the way

- **A probe that finds nothing in a wide bag** still makes two calls for each part. Guesses cannot prove "none". One call for each node would have to carry both rounds of `core/probe`, with a model of its own.
- A wide look-up makes three guesses and at least one watch, in two round trips, where a narrow one makes one call. It was not profiled on quiet cores.
- Takes by value in a wide bag still ask every part for a reservation.
- A `move` or `cancel` of a scattered 1% touches every block, whatever names the matches. They take no list of values yet.
- A small bag of counters pays for several runs where it had one hash table.

## An index that was built for ever (2640)

Seed 0 of `TestAgainstModel` never ended in the first full run after these changes. A round reads stored blocks, which may still have tuples that were removed. So a bag of 11 tuples got an index of 54 entries, which counted as outgrown at once. The `top` that had waited for it dropped it, and began another. An index is now outgrown only if the removals since its beginning explain half of its entries, so removals pay for each rebuilding.

## A first search that waited for a whole build

`TestShortForm` broke its bound of 5 s three times in a row, in its cluster with small thresholds. The first `top` or look-up of a bag of 8,000 large tuples waited 5.6 to over 14 s. Its index is four times what may lie unwritten there, so the search waited for some 60 rounds and 125 synced writes, beside those of every other index. A node with little memory and a large bag has the same shape.

These are the waits of one search in that bag, counted in the store's own test rig. A wait is a turn of the loop or a write.

| Design | Look-up or range | `top` of scattered values | `top` of values that rise |
|---|--:|--:|--:|
| All wait for the whole build | 99 | 103 | 97 |
| Nobody waits for more than one round, and a `top` cuts its band from the part that is covered | 14 to 36 | 43 | **3,430** |
| **Look-ups wait for one round, `top`s for all, and rounds and writes grow** | 12 to 15 | 21 | 18 |

- The second design was the guess, since it deletes the most. But where values rise, each tuple is better than all before it, so the band has the whole bag. One of its two runs of the short form passed, and the other broke the bound under a storm, with a `top` over HTTP and hundreds of other requests owed. A third passed.
- Growing rounds alone had failed at 5.6 s. The writes were the larger part: each took 64 entries. One that builders wait for now takes up to the indexes' budget, so there are 16.
- The 3,430 showed a fault of its own. A range that has most of a bag, by a field that rises, was served a page at a time, with two waits for each page. It is now scanned with read-ahead, which took a test's 7,251 waits to under 200.
- A `top` still waits for its index's writes, and so for a slow disk. With no room for an index it reads the bag, in about 250 waits here.
