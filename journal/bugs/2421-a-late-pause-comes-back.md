# 2421. A late pause comes back on one shard

- **Found by.** A reading of the pauses' route, as it became the policy's.
- **How it shows.** A pause's call to a shard is delayed. The bag is unpaused meanwhile, by a gateway that dies before it has told that shard. The late call then pauses the bag there, until the catalog next changes.
- **Cause.** A leader compared its copy with the catalog only when the catalog changed.
- **Fix.** It also compares after each copy that a gateway brings.
- **Test.** `leader.TestALateCopyOfAPolicyDoesNotOutlastTheCatalogs`.
