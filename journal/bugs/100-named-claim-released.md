# 100. A repeated Go claim returned a job that the library had released

- **Found by** the tester of the core.
- **How it showed.** With no fault, a deadline of 10 ms and a read, about one named claim in ten went to a second worker too, and the first one's finish was refused.
- **Cause.** The library released a named claim whose read failed, or that won after its caller had left. The shard still gave the first answer to the repeat.
- **Fix.** A named claim's reads get a second past its deadline. If that is not enough, or if it wins late, it stays held, also on a new connection, and the call ends with `outcome_unknown`, as in Python. `Close` does not release it either. If no repeat in this client comes for it within a minute, the client
  reconnects without it, so that it runs out after its lease unless another process holds it by then. A release would have ended that process's claim.
- **Tests.** `TestANamedClaimThatWinsLateIsHeldForItsRetry` and `TestANamedClaimThatNobodyRetriesIsLeftToRunOut` in `session`, and `TestANamedClaimWhoseReadFailsStandsForItsRetry`.
- **Python** did not in fact do all of this: see bugs [209](209-python-close-releases-named-claim.md) and [232](232-python-keeps-abandoned-named-claim.md).
- **Cost.** A named claim that is given up and never repeated keeps its job for a minute and a lease, and costs it a try.
