# 903. Readers miss sums that become floats

- **Found by.** The reviewer of storage, and the tester of wide bags.
- **How it showed.** An export wrote 30,000 sums twice, and a `top` returned nothing, while a first float arrived.
- **Cause.** Both read the ints and the floats in two calls, each with its own instant.
- **Fix.** A `top` names the fields that take both types, and each shard runs a search for each mix, all observing from one instant. An export scans with `?` in its numbers, and sifts. A range keeps its types while nothing of that name has been updated, since it would otherwise read whole bags. If that changes during the export, it ends with `scan_lost`.
- **Test.** `TestATopOfBothKindsSeesEachSumOnceWhileTheyBecomeFloats`, `TestAnExportHasEachRowOnceWhileRowsAreReplaced`, and the tops in `sim.TestSumsInWideBags`.
- **Cost.** An export with a range over updated ints reads all tuples of that name. Libraries of 0.4 still make two calls for a `top`.
