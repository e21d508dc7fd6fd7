# 164. Backups and revocations failed beside a cut

**Found by** the tester of the operator's tools.

**How it showed.** With one link cut, 8 of 15 backups failed while every shard served. Beside a node that was cut off, so did 4 of 9 revocations.

**Cause.** Orders went straight to each leader, and the commands asked the same node to the end. A node also knows a leader beyond a cut only while it looks for one.

**Fix.** A try looks for missing leaders for half a second, and its orders go through a neighbour when a holder is out of reach. `backup` and the token commands turn to another node after a failure.

**Tests.** `cluster.TestABackupGoesRoundACutLink` and `backup.TestABackupLeavesANodeThatIsCutOff`.

**Cost.** Two keys in backup orders, used from cluster version 3 on. While the catalog is really down, a token command takes up to 20 s to say so, where it took 5.
