# 3113. A follower at a stale node gives rows that no backup covers

**Found by** a tester who followed up suspicions from reading the code.

**How it showed.** A link failed just as continuous backups began, and the follower's node had not heard of them.

**Cause.** A node confirmed with the catalog's leader only that backups are continuous, and not that they are not.

**Fix.** A drain has both answers confirmed. In return, it waits while the catalog has no majority, and each save costs a round trip to that leader. Drains of 0.6 get the old answer, since a failure would end them.

**Tests.** `cluster.TestANodeThatHasMissedTheStartOfBackupsDoesNotDenyThem`.
