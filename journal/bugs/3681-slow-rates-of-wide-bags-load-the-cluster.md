# 3681. Unused wide bags with slow rates kept the nodes busy

**Found by** the tester of the fix of 3145, as a lead.

**How it showed.** 300 idle wide bags with a rate of one an hour took 1.17 cores against 0.70.

**Cause.** A bucket fills only by the shares that it has borrowed. So until it had its next permit, its home borrowed from every shard every 0.4 s.

**Fix.** A lender says for how long no other keeper has had its share, and the home counts the time between two loans afterwards. A bucket that nobody asks then borrows 16 times for each permit. Time in which the bucket was full does not count. `models/rate_gaps.pml` checks that no instant counts twice.

Borrowing only when asked would cost nothing at all. But a new leader cannot know who had the share before, so each election would lose that shard's part of up to a whole period.

**Test.** `TestAnUnusedSlowRateOfAWideBagCostsNothingAndStillEarnsItsNextStart`.

**Cost.** Below one start in 6.4 s, an election can cost an unused bucket a sixteenth of that shard's part of a permit.
