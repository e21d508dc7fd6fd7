# 3095. One bad bit in the index loses every instant

**Found by** a tester who followed up suspicions from reading the code.

**How it showed.** With `backup.json` damaged or lost, `restore` refused a folder whose manifests and layers were whole.

**Cause.** Only the index named the instants.

**Fix.** The index is rebuilt from the manifests. That can bring in an instant which was never committed, and which does not need all that the next one does. Pruning by the oldest instant alone would then remove needed files, so such a break is marked `apart`.

**Tests.** `backup.TestTheManifestsAreEnoughToFindTheInstants` and `backup.TestARebuiltIndexPrunesNoFileThatIsNeeded`.
