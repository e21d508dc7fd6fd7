# 915. Jobs of a paused bag are claimed

- **Found by.** The tester of groups, caps and values, and a record of requests under faults.
- **How it showed.** A claim took effect after a second `pause` had returned, and in about one of a hundred `space empty`s.
- **Cause.** An offer was dropped only if its group had changed, which a second pause does not do. And a leader learnt of an emptied space's pauses at its next tick.
- **Fix.** `serveTake` releases an offer whose bag is paused. A leader follows the catalog before each call, and holds a claim whose space is newer than its catalog.
- **Test.** `TestASecondPauseEndsAnOffer`, `sim.TestAnEmptiedSpaceHasItsQuotaAndItsPauseAtOnce`.
