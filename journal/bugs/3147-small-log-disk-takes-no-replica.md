# 3147. A server whose log had a small disk of its own took no replica

- **Found by** a tester of replication and storage.
- **How it showed.** A shard of 220 MiB stayed on a full disk, beside a server with 2 GB free for tuples and 499 MiB for its log.
- **Cause.** A node reported the room of whichever disk was nearer to its reserve.
- **Fix.** It reports that of the tuples' disk, unless the nearer one is short of room.
- **Test.** `cluster.TestANodeWhoseLogHasLittleRoomTakesReplicas` fails without the fix.
