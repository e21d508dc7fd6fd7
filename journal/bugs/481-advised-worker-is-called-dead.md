# 481. A worker that followed the balancer's advice was called dead

- **Found by** the tester of the fix of 453. Release 0.2 has it too.
- **How it showed.** A node was cut off just as it was sent a third of the workers, and 98 of those 99 lost their claims after one lease.
- **Cause.** Only a `move` reply made the next hang-up count as a move, and advice did not.
- **Fix.** Advice to move does so too. None of the 99 now loses its claim.
- **Test.** `gateway.TestAWorkerThatFollowsTheBalancersAdviceIsNotCalledDead`.
- **Cost.** The job of a worker that dies within 3 s of such advice, before it has moved, is back after six leases. [487](487-slow-advised-move-loses-claims.md) made that 8 s.
