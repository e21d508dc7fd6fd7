# 3427. A second cluster makes a text file forget the first one's drain

**Found by** the tester of the fixes to loads and drains.

**How it showed.** After a restore of the first cluster, 1,001 results gave 2,001 rows.

**Cause.** The last states went by the space's ID alone, which clusters share.

**Fix.** There is one for each space of each cluster, and a drain checks all that have its space's ID. A restored cluster's state replaces those of its origins.

**Test.** `cli.TestADrainedFileIsNeitherDoubledNorReplaced`.
