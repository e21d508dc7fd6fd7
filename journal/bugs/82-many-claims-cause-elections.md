# 82. Many claims on one shard caused elections without end

- **Found by** the stress test.
- **How it showed.** 900,000 claims that were not renewed caused 1,915 elections in 105 s, and most were still claimed 91 s after their leases.
- **Cause.** A leader started, noted and ended all timers that were due in one turn, and each new leader began by going through every claim. A gateway likewise reported all the claims of a dead worker at once, four times a second.
- **Fix.** A check does a budgeted part of that work. The rest goes on in steps, which wait while eight of their commands are unapplied, and end only claims that were over at the last check. A new leader [walks the claims](../jobs/walking-the-claims.md) in steps,
  and a timer resumes the logged usage when it is made, so that the walk cannot undo a renewal. A gateway reports about 8,192 claims in a tick, and when crowded it repeats less often what a leader has heard.
  Emptying a space with 900,000 claims also caused elections, so the timers of a dropped space now go when they are next due.
- **Tests.** `TestManyClaimsAreTimedAndEndedALittleInEachTurn` and `TestTheTimersOfADroppedSpaceGoInLaterTurns` in `leader`, and `TestTheClaimsOfADeadBulkWorkerAreReportedALittleInEachTick` in `gateway`. In the case all jobs are back after 6 s, with no election.
- **Cost.** When hundreds of thousands of claims end at once, the last comes back some seconds late.
