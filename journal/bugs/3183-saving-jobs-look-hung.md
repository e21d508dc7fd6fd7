# 3183. The dashboard warned of long jobs that save, as of hung ones

- **Found by** the tester of the dashboard.
- **How it showed.** Jobs of 60 s that saved every 10 s drew "nothing has finished for 36 s".
- **Cause.** Only a finish counted as a sign of life.
- **Fix.** Leaders count the claims whose last save is at most four of its job's usual gaps old. The page does not warn while those are most. It and `status` show the last save and any second copy beside each slow job.
- **Tests.** `TestLongJobsThatSaveAreToldFromHungOnes` and `TestASecondCopyIsShownBesideItsJob`.
- **Limits.** Until its first save, a long job still looks like a hung one.
