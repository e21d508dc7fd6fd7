# 3145. A wide bag with a rate gives no job while its home is down

- **Found by.** The tester of steering in release 0.6.
- **How it shows.** With 7 of 16 shards down, none of 5 claims got a job. Without the rate, all did.
- **Cause.** Only the home's leader gives out permits.
- **What is left.** No fix was built. These designs were weighed:
  - *A part asks another shard once the home seems stuck.* A home that is only cut off from that part goes on granting, so the rate doubles.
  - *Each shard keeps a share of the rate.* That is safe, but at a low rate each shard may start a job at once, and uneven jobs miss the 95%.
  - *The keeper holds a lease from a majority of the shards.* That keeps the rate, but a wide bag would then wait while most shards are down, even if its home is up. So it moves the exception, and does not end it.
  - *Each shard owns a share, and lends it to the home for a second at a time.* Only this lets every sound shard go on, since a part cannot tell a dead home from one that is cut off. It needs a message between all shards, turns that keep low rates even, and a new `models/rate.pml`. The shares of dead shards would go unused. Try this first.
