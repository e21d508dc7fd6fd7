# 419. Thousands of similar long first fields stalled a node

**Found by** a tester of the fix of 87.

**How it showed.** After 5,000 point mutants of a gene of 5,000 bases were written to one shard, a restarted node answered nothing for 30 s. 0.2 answered after 0.4 s.

**Cause.** A long key's label was its path in a radix tree, in which the first key to come went straight on. Sorted mutants made that a chain, and a lookup on the loop made three seeks for each link.

**Fix.** The tree is gone. [A label now holds only a key's rank](../storage/long-keys.md), and lookups bisect. How alike the keys are no longer matters within a checkpoint or a snapshot. The node answers after 0.5 s.

**Tests.** `store.TestPointMutantsGetShortLabelsAndAreFoundInFewSeeks` and `TestLabelsKeepTheirOrderAndStayShort`.

**Cost.** Other labels in version 3. A lookup among n keys with the same first 1 KiB reads about log n of them, and one more for each bit that checkpoints have spent on closing in on its place.
