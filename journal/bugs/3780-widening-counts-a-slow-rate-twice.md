# 3780. Widening a bag counts the time of a slow rate twice

**Found by** the tester of the servers' fixes. The fix of [3681](3681-slow-rates-of-wide-bags-load-the-cluster.md) had caused it.

**How it showed.** At five starts a minute, two jobs started 6.1 s apart when the bag was widened between them.

**Cause.** A narrow bag's bucket fills at the whole rate, with no loans. The first loans after the widening took all that time for a gap between loans, and counted it again.

**Fix.** No gap begins before the bucket last filled at the whole rate. A home's bucket that lacks a permit is filled at every tick, so that instant is within a tick of the widening. `models/rate_gaps.pml` has no narrow phase, and so could not show this.

**Test.** `sim.TestWideningABagDoesNotCountTheTimeOfItsRateTwice`.
