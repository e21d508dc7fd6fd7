# Refusing loads that overlap

Rounds of picks are loaded under one name, as frames or as a file that is saved anew. A row in two rounds ran twice ([bug 1806](bugs/1806-overlapping-loads-run-twice.md)). The figures below are calculated.

| Option | Outcome |
|---|---|
| Refuse on any of the plan's 16 sampled rows | Misses an overlap of a tenth in 19% of cases, and a single row of 1,000 nearly always. |
| Also remember the last row | Finds every overlap of two slices' ends, but not picks that share a few rows, which is the real use. |
| Remember every row | Exact, but 90 million rows would keep 1 GB on one shard until the space is emptied, and need as much memory or a further pass. |
| Refuse overlaps between files of different names too | Catalogues share molecules, and a file of picked rows is loaded on purpose. Both are documented to load. |
| **Remember the lowest 250,000 hashes of each command** | Chosen. Exact for loads up to that size, for at most 2.7 MB. Above it, an overlap of one row in 20,000 has 12 rows in the sample, and is missed once in 270,000 times. |

The hashes are gathered in the pass that already compares the rows. They are tuples of their own, since every load reads all plans, and only one that may overlap needs these. They are written before the plan, so a concurrent load that sees the plan finds them.

The last row is remembered too, since slices that share one end slipped through the sample ([bug 2360](bugs/2360-large-slices-share-an-end.md)).

The 16 samples stay. They recognise plans of earlier releases, a file whose types have changed, and a grown file under another name.
