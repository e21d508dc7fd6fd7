# 1831. Waiters on a wide bag stalled others

**Found by** a tester of wide bags.

**How it showed.** When 15,000 callers each waited for a different tuple of one wide bag, a bystander's write waited 2 to 10 s.

**Cause.** Each waiter leaves a call at each of 64 shards, and no window of the link counts those calls. So a million were made in one burst, and withdrawn in another. While the crowd waited, each tick also walked all its places in memory.

**Fix.** Probes and reservation pools take turns at asking their shards, and withdraw their calls a few at a time. [The design](../wide/crowds-of-waiters.md) has the options, the figures and what is left.

**Tests.** Those of `gateway/crowd_test.go`.
