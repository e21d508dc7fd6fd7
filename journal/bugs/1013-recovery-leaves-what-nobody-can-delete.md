# 1013. A recovery leaves pieces and spaces that nobody can delete

- **Found by.** A reading of the journal, and a tester of the operator's tools.
- **How it showed.** A space with no tuple and no value held 10 to 18 MiB. A dropped space came back on the disks and in backups.
- **Cause.** Only a home's record led to a drop of pieces, and only the catalog's note to a drop of a space. Both were gone.
- **Fix.** Each shard fences out forgotten puts, and drops the pieces that their homes do not know. The nodes report the spaces that their replicas hold. `recover` lists those that the catalog lacks, and notes their drops in its new catalog.
- **Test.** `sim.TestARecoveryLeavesOnlyWholeValuesAndTheirPieces`, `sim.TestARecoveryDropsWhatAShardKeptOfAnEmptiedSpace`.
