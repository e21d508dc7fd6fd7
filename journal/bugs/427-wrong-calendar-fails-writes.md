# 427. After one node had started with a wrong calendar, a restart failed the writes under way

**Found by** the fixer of the fault tests, in a run of the fault check's short form. The fix of bug 63 had made it.

**How it showed.** A node started 97 days ahead, and the cluster's clock and its clients followed it. Later a restarted node that was cut off ended 34 requests with `outcome_unknown`,
for stamps that were "far ahead". After a restart of all nodes, even a take that was only waiting ended so.

**Cause.** A gateway refused a stamp that was a day ahead of its own clock. That clock began at its calendar, and nothing kept the cluster's over a restart.

**Options.** With a lowered stamp, a late copy could run twice. A clock that followed clients could be moved by any of them. Without the refusal, one far record keeps a shard from forgetting any later one.

**Fix.** A gateway judges such a stamp only after it has asked every shard's leader, and runs the write as soon as one's clock explains it (`gateway/far_stamps.go`).
A new leader goes on from the highest stamp in its log or checkpoint, and an idle shard logs a clock that is half a day ahead of both that and its calendar (`leader/clock.go`).

**Tests.** `scenarios.TestATakeOutlivesRestartsAfterOneNodeHasStartedWithAWrongCalendar`, `gateway.TestAFarStampRunsOnceALeadersClockExplainsIt` and `machine.TestACheckpointKeepsTheHighestStampFromVersion3On`,
with three planted bugs. `TestAWriteWithAFarStampIsNotRun` now lets the leaders answer before it expects the same refusal.

**Cost.** One key in the ledger, from version 3 on, and one comparison for each entry. A write with a false stamp is refused a round trip later, and waits while a shard is down.
A restart of all no longer takes back a clock that has run ahead. While it is ahead, the ages of claims leave out time in which the whole cluster was down.
Before version 3, a restart of all still loses that clock if no entry follows the checkpoints.
