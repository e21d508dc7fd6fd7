# 378. One space's burst of claims stops the claims of all others

**Found by** a tester of the fix of 84.

**How it showed.** On a node of 256 MiB, 150 workers claimed 1 MB each at once. Another space was then refused its one tiny job.

**Cause.** Claims are measured at each tick, so a burst can pass their share and the reserve beyond it.

**Fix.** What a single space holds beyond the whole share no longer counts against the reserve. Counting each grant at once was not chosen: it would also count claims that end within the tick, and so refuse busy workers.

**Test.** `leader.TestABurstOfClaimsLeavesOtherSpacesTheirReserve`.

**Cost.** While the share is full, each tick sums the claims by space. Claims may pass the share by one tick's burst and the reserve. No format changes.
