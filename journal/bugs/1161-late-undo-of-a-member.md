# 1161. A member comes back after its last job has appeared

- **Found by.** The fix of bug 901, which left it.
- **How it showed.** A take removed a group's last members, and put them back more than 3 s later. The last job had appeared by then.
- **Narrowed in 0.5.** A taken member now holds its group as a claim would. The libraries confirm each such take, by an undo that keeps all its tuples. Until then the taker's gateway keeps the hold alive, and the shard gives up only after a minute without a word. `sim.TestHowLongATakenMemberHoldsItsGroup` shows it.
- **Cost.** Each take of members logs one more entry. If a taker dies between its take's commit and its confirmation, the last job comes a minute late.
- **What that left.** An undo still comes too late after a minute without a connection, or after 3 s from a library of 0.4, which confirms nothing. No rule can mend the first. A shard cannot tell a dead taker from one that will return, so it must hold the group for the day in which an undo is allowed, or refuse the undo and lose the tuples, or let it come late.
- **Also weighed.** A late undo could take back a last job that still waits. That would pass the case, but a blocked worker claims that job at once. Putting a silent taker's members back, as for a claim, would let a taken tuple return.
- **Fix in 0.6.** Members are claimed or cancelled, and never taken, so the hold is gone. See [members are never taken](../jobs/members-are-never-taken.md).
- **Test.** `sim.TestNoTakeGetsAMember`, `machine.TestMembersAreCancelledAndNeverTaken`.
