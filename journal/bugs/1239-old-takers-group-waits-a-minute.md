# 1239. A group waits a minute if the node of a 0.4 taker dies

- **Found by.** The simulation, once its group client no longer confirmed every take.
- **How it shows.** A library of release 0.4 gets a member, and its node dies within 3 s. The last job comes a minute later, instead of 3 s. Nothing is lost or early.
- **Cause.** Since the fix of [bug 1161](1161-late-undo-of-a-member.md), only the gateway knows that this taker never confirms. Without its report, the shard waits as for any lost taker.
- **Fix.** Before it hands members to such a client, the gateway logs `MarkTaken`. Any leader then ends that hold after 3 s.
- **Rejected.** A mark in the take's own entry. Its 3 s would also run while the taker is still looking for a node that will give it the reply.
- **Test.** `sim.TestHowLongATakenMemberHoldsItsGroup`.
- **Cost.** Such a client's take of members waits for one more entry, or at most a second. If its shard and its node both fail just then, the wait is a minute, as for any lost taker.
