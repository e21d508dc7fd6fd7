# 3680. A backup started over for as long as spaces kept changing

**Found by** the tester who recorded the requests of release 0.6. It stood among the slowdowns without a test.

**How it showed.** A backup tried for 89 s before it began. With twelve callers that made and dropped spaces without a pause, five backups of an empty cluster took 0.3 to 22 s.

**Cause.** The catalog was read before the freeze and after it, and the try failed if the two differed.

**Fix.** After such a failure, a node's next try keeps the shards frozen until the second reading has come, and takes that. It was true at some moment within the freeze, so no change can spoil it. The node goes back to the short freeze once both readings agree. The same five backups took 0.1 to 0.6 s.

**Test.** `TestABackupBeginsWhileSpacesAreMadeAllTheTime`, which also compares each instant's spaces with its shard.

**Cost.** Such a try pauses clients for three round trips, and not one.
