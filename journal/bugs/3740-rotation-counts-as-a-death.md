# 3740. The hang-up for a replaced token counted as the worker's death

- **Found by** a tester of the core, as a lead: five live holders with leases of 3 s lost their claims, while packets were late and tokens were rotated.
- **Cause.** A node reported the connection that it closed for a revoked token as one that its client had closed. So a worker had one lease to come back with its new token, and for its new node's report to arrive.
- **Fix.** That hang-up counts as a move, which allows six leases.
- **Test.** `TestAWorkerThatIsSlowToComeBackWithItsNewTokenKeepsItsClaim` fails without the fix. The tester's run was not repeated, so it is likely and not proved that this was its cause.
- **Cost.** The jobs of a worker whose token is revoked for good come back after six leases, not one.
