# 480. After every replica of the catalog has gone back in time, space IDs repeat

- **Found by** the tester of the fix of 451.
- **How it shows.** After an accepted loss, the catalog has two voters. Both go back to snapshots, twice, and a loss is accepted each time. Two spaces get one ID, and a client of the lost one takes the other's tuple.
- **Attempt.** The finder read the cause as the IDs' floor, which grew more slowly than the skip of a rebuild. That was true, and it now grows by 2^24 a period (`catalog.TestTwoRebuildsOfARebuiltCopyShareNoSpaceID`). The case still fails.
- **Cause.** No rebuild happens. The two replicas vouch for each other, so the catalog is in no doubt, and the command gives up only the shards' writes. No node can tell that all replicas went back alike, and the guarantees cover only a minority.
- **Not tried.** Beginning a generation at every accepted loss. That would put a sound catalog through a rebuild, and it would already have served from the old state until the command.
