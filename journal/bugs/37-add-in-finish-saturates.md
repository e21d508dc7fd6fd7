# 37. An int add in a finish saturated in silence

**Found by** a reading of the journal and the manual's history.

**How it showed.** Three adds of 2^62 left 2^63-1, with exit code 0.

**Cause.** A finish has committed before its adds reach their shard, so they cannot be refused.

**Fix.** The shard parks the sum with an error, and each delta from then on, so nothing is lost and no interface reads a wrong total. Parking only the lost delta would have left
a sum that reads like any other. A plain add that would start the sum anew gets `overflow`. `work` and `finish` exit with 4.

**Tests.** `scenarios.TestAnAddInAFinishThatOverflowsParksItsSum`, which replaces a test of the saturation, and `cli.TestNoSilentWrongAnswers`.

**Cost.** It changes what a logged add does, so it applies from cluster version 3. Creating a sum looks at the parked tuples of its bag.
