# 1236. A move stops claims in a space that is under its quota

- **Found by.** The tester of the fix to bug 1235, which caused it.
- **How it showed.** While a move filled a space to 80% of its quota, claims there were refused as if it held 160%.
- **Cause.** The source booked the batch, and the target counted it again as soon as it had stored it. A group's members could count twice in the same way.
- **Fix.** A booking says how much of its room is for tuples that are not known to be stored, and claims leave that out. Writes still count it.
- **Test.** `sim.TestTuplesOnTheirWayStopNoClaimUnderAQuota`.
- **Cost.** A booking has three sizes for each space instead of two.
- **Half upgraded.** A leader of release 0.4 knows only the first size, and so still counted the batch twice. Below version 5, passed-on tuples are now booked under a fourth key, which only new leaders add. See `leader.TestAnEarlierReleaseCountsMovedTuplesOnce`. Booking only stored sizes there would have let moves pass the quota again.
