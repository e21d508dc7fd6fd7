# 3302. An HTTP take removes a tuple after its repeat got 400

- **Found by.** The tester of the clients' record, in release 0.7.
- **How it showed.** A try was late, and its repeat at another node was refused for a group's member. The late try then took a plain tuple, also from a narrow bag.
- **Cause.** The refusal left the name open, and tries at two nodes share nothing but the name.
- **Fix.** From version 7 on, [the refusal is recorded under the name](../requests/refusals.md). A drain that replays such a take therefore looks again in a new round.
- **Tests.** `httpapi.TestNoTryOfARefusedTakeOrClaimRuns`, and `exporter.TestADrainThatDiedAfterARefusalGoesOnOnceTheMemberHasGone`.
