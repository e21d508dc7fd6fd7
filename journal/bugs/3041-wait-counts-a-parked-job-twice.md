# 3041. `wait` counted a parked job once for each stage that matched it

- **Found by** the tester of settings.
- **How it showed.** One parked job was reported as 2.
- **Cause.** The verdict added up the counts of stages that overlap.
- **Fix.** It also counts the intersections of stages that have parked jobs, and sums by inclusion and exclusion. Dropping the narrower stage would miss those that overlap only in part.
- **Tests.** `TestAParkedJobCountsOnceInOverlappingStages` in `cli`.
