# 3145. A wide bag with a rate gives no job while its home is down

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** With 7 of 16 shards down, none of 5 claims got a job. Without the rate, all did.
- **Cause.** Only the home's leader gave out permits.
- **Fix.** From version 7 on, every shard owns a share of the rate, and [lends it to the home or to a shard that stands in](../jobs/rates.md#while-the-home-is-down-3145).
- **Tests.** `sim.TestAWideBagWithARateGoesOnWhileItsHomeIsDown`. `sim.TestBothSidesOfAPartitionShareAWideBagsRate` checks that the rate still holds.
