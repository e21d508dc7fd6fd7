# 2811. Rows that were salvaged into a folder came again after a restore

- **Found by.** [A try at breaking backups](../checks/breaking-backups-and-rates.md), which ran `--salvage` after the loss of a site, and then restored it.
- **How it showed.** The drain went on in the restored cluster without a word, and the folder had 30 rows for 20 results.
- **Cause.** A folder remembers its last part by that part's saved takes, but a salvage also keeps the rows of unsaved ones. Those were the last 0.2 s. Under continuous backups they are the whole part.
- **Fix.** The part's state says that it has such rows, and the folder then refuses every other cluster.
- **Test.** `cli.TestAFolderWithSalvagedRowsRefusesARestoredCluster`.
