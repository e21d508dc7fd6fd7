# 3648. A drain gives all rows again in a cluster that went back to copies of its folders

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** The drain exited with 0, and a folder and a text file each had 200 rows for 100 results.

**Cause.** A drain asked whether the cluster knew its last takes only if the cluster's ID had changed, and a branch keeps that.

**Fix.** A state records its branch, and another branch is asked as a restored cluster is. A state of 0.6 has none, so any cluster with ancestors is asked. A drain that sees the branch change while it runs saves nothing further, and starts again by itself, so that it is checked as a later run is. Its unsaved rows are kept, since a recovery may have left no other copy.

Asking every cluster would also catch a block-level clone. It was not chosen, since a follower would ask before each part, and every drain would then depend on answers that few need. The first version of the fix missed that a lone copied node answers for the catalog before it has founded its branch. It now says "unavailable" until then.

Only the last takes are asked about, so a recovery that has taken back rows of another shard alone goes unseen, as the manual says of all takes. `bugs/reported/left/3648_recovery_takes_back_only_an_earlier_bag.py` shows that.

**Test.** `exporter.TestADrainGoesOnOnlyInACopyThatHasItsTakes`, `exporter.TestARunningDrainSavesNothingFromAnotherBranch` and `exporter.TestARunningDrainFollowsItsClusterThroughAMove`.
