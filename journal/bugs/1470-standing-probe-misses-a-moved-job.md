# 1470. A wait or a probe misses a job that a move is bringing

- **Found by.** The tester of the fixes to probes.
- **How it showed.** After jobs had left their old space, 10 of 25 waits in the new one succeeded, and 5 of 12 takes found none.
- **Cause.** The fix of 1301 let a request use watches that were older than itself. Only a new watch waits for announced shipments, and `probe.pml` has none.
- **Fix.** That part of the fix is removed. Failing a recheck at any expected shipment would let a long move starve a probe.
- **Test.** `TestAWaitReliesOnNoWatchThatIsOlderThanItself`.
