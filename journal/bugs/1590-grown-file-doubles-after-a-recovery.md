# 1590. After a recovery, a grown or renamed file doubles its rows

- **Found by.** A reading of the fix to bug 1174.
- **How it showed.** The plan's shard went back. A file of 100 rows gained one, and its next load left 201 tuples.
- **Cause.** A load without numbers was trusted to repeat the names of its batches, but those depend on the file's name and length. A later load of any other bag also ended the check.
- **Fix.** If the bag has had rows, its shard must know each file's first batch. The load asks by an acknowledgement, which uses up no name. Only new rows of the same bag end the check.
- **Test.** `TestALostRecordDoublesNoRowOfAGrownOrRenamedFile`.
- **Cost.** After the record's shard is recovered, the first new file of each bag that has had rows needs `--again`, as it did with `--number`.
