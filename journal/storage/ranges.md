# Ranges and the best N

[Sorted runs](sorted-runs.md) have since replaced the indexes that are described here.

## The problem

Finding the scores below -9, or the best ten, meant sending every result to the client. Ranges had to work in every pattern with all five promises,
and `top`, or a range with up to 10,000 matches, had to take under a second over 100 million results with random scores. The main job was to get no slower.

## The form of a range

A range is `[kind, gt, ge, lt, le]`. Release 0.1 refuses any array but a wildcard's, so it cannot take a range for one, and the libraries turn that refusal into `version`.

I first meant to store only two inclusive bounds, made with "the next float". That prints `?float<-9` as `<=-9.000000000000002`. It also loses what `export` needs, which
widens `?int<10` to floats and must then include 9.5. So the bounds travel as written, and are compared exactly, int against float too. A parsed pattern has each range as an interval of
*ordinals*, 64-bit numbers in the order of the values, so that nothing after that cares about the type. NaN's ordinal lies below that of -inf, and so in no interval.

A reversed range is refused, as it is nearly always a mistake and a take would wait for ever. An empty one with equal bounds is allowed, since programs compute those.

## Searching

| Option | Verdict |
|---|---|
| Minima and maxima of every number, saved with each block | Not built. The first search would be quick on any replica. But reading one field of one result costs about 8 ns, for every field on every replica, whether or not anyone asks, and the main job would pay. |
| A sorted index of the field | Not built. It alone makes a range in the middle of random scores quick. Indexing distinct values costs 375 ns and 6.5 bytes a tuple ([indexes](indexes.md)), against about 35 ns and 0.04 bytes here. |
| Minima and maxima in memory, and the loop fetches each block that may match | Not built. 10,000 matches are in 10,000 blocks, each a round trip off the loop, and together twice the default cache. |
| **Minima and maxima in memory, and other cores return the matches themselves** | Built. The same pass finds the minima and maxima, so the first search costs one parallel read. |

A search starts on the loop, because most ranges are dense or in small bags. It turns to sifting once it has passed 4,096 more tuples than 32 for each match. A pattern that
also gives values starts with their index, if there is one, and turns to sifting if that wastes 16,384.

`top` could scan in order and tighten its threshold. That reads N ln(blocks / N) blocks of random scores, but every tuple when values improve with time, as IDs do. So it
cuts the values into bands by the blocks' maxima, best first, and each band is an ordinary search with a range. The cuts change only the time.

At first every block counted towards a cut. With a range whose bound lies among random scores, every block reaches that bound, so each band was a single value
and still read the whole bag, once for each fourfold of the blocks. The fault check found it as a `top` that broke the 5 s bound. Blocks that reach the bound
no longer count. Over 60,000 tuples of 1 KiB on a busy machine, such a `top` went from 0.88 s to 0.14 s on average, beside 0.1 s for one read of the bag.

Three nodes on 12 CPUs of a machine that was busy with other work, 100 million results `("result", id, target, score)` with normally distributed scores, and files in the page cache.
Times are of the whole command, of which about 10 ms is its start, and each is one run.

| Command | 1,000 results | 100 million | 100 million, 4 CPUs |
|---|---|---|---|
| First `top` of a field | 12 ms | 0.68 s | **1.6 s** |
| `top` of 10 | 10 ms | 13 ms | 14 ms |
| `top` of 10,000 | 15 ms | 0.26 s | 0.48 s |
| `top` of 10 for one of 22 targets | | 46 ms | |
| `top` of 10,000 by an ID that grows | | 49 ms | |
| The lowest 9,841 scores: `count`; `scan`; `cancel` | | 0.13; 0.11; 0.29 s | |
| `rdp` of a range with no match | | 13 ms | 12 ms |
| 10,011 scores around the median: `count`; `scan` | | 0.68; 0.64 s | **1.6 s** |
| `count` of half of the scores, on the loop | | 4.1 s | |

So the second is met with 12 CPUs, and missed with 4 by searches that read the whole bag. Their profile, at 49 ns a tuple, was 23 ns for finding the field, 13 for
decompressing and measuring blocks, and 13 in Pebble. Finding the field's offset once for each run of tuples with one layout, and four pieces a core in place of one, took 0.97 s to 0.68.
Beside two whole reads, a tiny `out` had a p99 of 5.1 ms and a longest time of 16 ms, against 3.6 and 6.7 ms before them.

## Blocked takers

Takers are grouped by pattern, and ranges cannot be looked up in a map. An interval tree was not built: with ranges that overlap, the cost is in the groups that match and not in finding them.
A batch's values are sorted once and each group's interval is looked up among them, which also keeps a large batch from costing tuples times groups.

If every matching group were woken, each would search and all but one find nothing. So a tuple wakes only the oldest, and the others wake if it is still free after that one's turn.

| 5,000 blocked takers with | `out` to its taker, p50 / p99 | Hand-offs a second, 50 writers |
|---|---|---|
| One pattern | 0.58 / 1.5 ms | 17,700 |
| Disjoint ranges | 0.73 / 3.5 ms | 13,100 |
| Different ranges that all match | 1.15 / 2.6 ms | 2,400 |

The last row still gives each of 5,000 groups a lead for each tuple.

## The main job

Server CPU for a job in `bench campaign --workers 6000 --job-length 80ms --form reads`, in alternating runs of 5 s without profile guidance, on the same busy machine:

| Change | Before, µs | After, µs |
|---|---|---|
| Ranges and `top` | 106, 112, 112 | 105, 111, 105 |
| Sifting, and batches over many bags | 109, 112, 108 | 127, 111, 100 |

The run of 127 also did an eighth fewer jobs than the others. I take it for noise, but differences under about 5% cannot be seen here.

## What went wrong

- **`cancel` of 10,000 scores took 5.6 s in one run.** What sifting returns is true of the disk until the bag's next checkpoint. A round was repeated once after one, and
  then each match was fetched, so each take got one. But a `cancel` brings on checkpoints itself. A round is now repeated for as long as the search gets on in between.
- **A scan read each sifted match's block on the loop**, to copy a tuple that it already had. That was 0.28 s of a scan that now takes 0.11.
- **Replicas could search a whole bag at once.** If an update has replaced a picked tuple, each replica looks for the next match with no budget, and followers have no minima. For a range in a large bag the take now misses, and the leader looks.
- **`top` narrowed its walk over bags by the wrong field.** Only a timing showed it, as the model test has one bag for each pattern. A test now ranks over many bags on disk.
- Two planted bugs were missed at first. One test never searched across the tuple that it had removed. In the other, random takers never left a tuple free, which takes an update that changes nothing.

## Known weak points

- Minima and maxima are only in the leader's memory, so each new leader reads the bag once for each field.
- Claimed jobs are matched against a range one by one, for `count` and `wait`.
- Blocked patterns with several ranges are looked up by the last one only.
- `export --top` still ranks in the client, since it also ranks ints among floats and keeps up to ten million.
