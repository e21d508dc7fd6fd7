# 3142. `node replicas 5` picked a server without room

- **Found by** a tester of replication and storage.
- **How it showed.** The one server of six that was too small for a shard was chosen as the emptiest. Each try filled its disk and refused writes, and the command never ended.
- **Cause.** Growth, restores, repairs and the even spread each had their own test of room, and the first two had none.
- **Fix.** `node.mayHold` is the least that every placement asks. Only a group that lacks a copy may go without it, and only if no node passes. A repair now also prefers room to a zone of its own.
- **Test.** `placement.TestMoreReplicasGoOnlyWhereTheyFit` fails without the fix.
