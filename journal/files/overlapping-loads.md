# Refusing loads that overlap

Rounds of picks are loaded under one name, as frames or as a file that is saved anew. A row in two rounds ran twice ([bug 1806](../bugs/1806-overlapping-loads-run-twice.md)). The table's figures are calculated.

| Option | Outcome |
|---|---|
| Refuse on any of the plan's 16 sampled rows | Misses an overlap of a tenth in 19% of cases, and a single row of 1,000 nearly always. |
| Also remember the last row | Finds every overlap of two slices' ends, but not picks that share a few rows, which is the real use. |
| **Remember every row** | Chosen in the end. It is exact. 90 million rows keep 1 GB on one shard until the space is emptied. Beyond 32 MiB, a command keeps its hashes in a temporary file. |
| Refuse overlaps between files of different names too | Catalogues share molecules, and a file of picked rows is loaded on purpose. Both are documented to load. |
| Remember the lowest 250,000 hashes of each command | Built first, for at most 2.7 MB. Slices that shared an end slipped through ([2360](../bugs/2360-large-slices-share-an-end.md)), and after a special case for that, single rows did ([2362](../bugs/2362-large-loads-share-a-few-rows.md)). |
| Remember small loads whole, and refuse any namesake of a large one | Exact and free, but it refuses the second step of a steered screen, since all frames share a name, and any second folder of `part-0.parquet`. |

The hashes are gathered in the pass that already compares the rows. They are tuples of their own, since every load reads all plans, and only one that may overlap needs these. They are written before the plan, so a concurrent load that sees the plan finds them.

Remembering every row costs a large load about a quarter more time. Ten million rows of two short columns took 4.8, 5.1 and 4.7 s, alternated with 2.9, 4.6 and 3.8 s for the sample. One node and the loader shared three cores of a busy machine. The hashes could be written beside the rows and spread over the shards, which is untried.

The 16 samples stay. They recognise plans of earlier releases, a file whose types have changed, and a grown file under another name.
