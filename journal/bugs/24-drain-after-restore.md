# 24. An interrupted drain could not be finished after a restore

- **Found by.** A trial as a chemist would use it.
- **How it showed.** After a backup and a restore, the same drain was refused as one of another cluster. 238,343 of 300,000 results were in no file and not in the space.
- **Cause.** A restore makes a new cluster ID, and the drain compared IDs. Nothing else could fetch its named takes.
- **Fix.** In another cluster, the drain repeats its last four saved takes with `cancel`, which takes nothing. If the cluster knows them all, the backup is no older than the file's rows, and the drain goes on. Four stand for all, because a take starts only when the fourth before it has ended. A list of a cluster's ancestors was not needed, and would not have told an old backup from a new one.
- **Test.** `cli.TestADrainGoesOnInARestoredCluster`, plain and keyed.
