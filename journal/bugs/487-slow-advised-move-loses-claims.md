# 487. A worker that followed the balancer's advice slowly was called dead

- **Found by** the tester of the fix of 481. Release 0.2 has it too.
- **How it showed.** Connections to a new node took 4 s, and that node was then cut off for 3.3 s. All 50 workers that had moved lost their claims of one second.
- **Cause.** The old node took a hang-up for a move for 3 s, but the libraries give the advised node 5 s to answer before they hang up.
- **Fix.** Advice gets those 5 s more, and a later `move` reply does not shorten them. No worker now loses its claim.
- **Test.** `gateway.TestAWorkerThatFollowsTheBalancersAdviceIsNotCalledDead`.
- **Cost.** The job of a worker that dies within 8 s of such advice, before it has moved, is back after six leases.
