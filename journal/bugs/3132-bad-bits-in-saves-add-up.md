# 3132. Bad bits in different saves lost the whole shard

- **Found by** a tester of replication and storage.
- **How it showed.** Each of three stores had one bad bit, each in another job's state. The shard never served again.
- **Cause.** Mending could ask another replica only for tuples. Saved states and the pieces of values are bulk records, whose copy failed at the first damaged one.
- **Fix.** Their holes are filled in the same way (`store/mend_bulk.go`, and `mend.pml` with `BULK`). The store has no count of them, so it checks their total size against the machine's record `Vb`, which every release with bulk records has. A node of 0.6 refuses the new form of want.
- **Two designs without a check were wrong.** From a later checkpoint, a record may be missing that the replay of a move still reads. From an earlier one, a freed record would come back, and a backup's layer could then refer to one that its parent lacks.
- **Test.** `store.TestMendedBulkRecordsAreExactOrRefused` fails without the fix, and without the check of the size.
- **What is left.** As for tuples, the shard waits for a sound replica if the damaged records changed between the two checkpoints. So it does if an empty state lies in the hole, or the damage is in other records, such as notes.
