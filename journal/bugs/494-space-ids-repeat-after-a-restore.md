# 494. Space IDs could still repeat in a cluster that was restored from a rebuilt catalog

- **Found by** the tester of the fix of 480.
- **How it showed.** Such a cluster's disks all went back to snapshots. Two spaces got one ID, and a client of the lost one took the other's tuple.
- **Cause.** A restored catalog has no generation, but keeps the last ID, which a rebuild had put far ahead of the clock. So IDs rose by one for good.
- **Fix.** A restore notes how far that ID was ahead of the backup's time, and the leader adds that lead to its clock.
- **Rejected.** Counting from the last ID itself, which could put a cut-off catalog's IDs above those of its successor.
- **Test.** `catalog.TestTheSpaceIDsOfARestoredCatalogRiseWithTheClock`.
- **Cost.** One more field in the catalog of cluster version 3.
