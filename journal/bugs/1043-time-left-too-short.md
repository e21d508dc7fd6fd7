# 1043. Long jobs are called stalled, and the time left is too short

- **Found by.** The tester of the dashboard.
- **How it showed.** Jobs of 3 minutes were stalled after 30 s. A new page gave half the true time for jobs of mixed lengths, or of a few seconds.
- **Cause.** The test for a stall ignored the known lengths. The estimate used the median, and one count of claims, which doubles while results are kept back.
- **Fix.** A stall lasts twice the 95th percentile. The estimate uses the mean length and the mean number of claims, and for short jobs waits up to 10 s for that. `status --watch` had the same fault, and goes by the mean too.
- **Test.** `TestTheTimeLeftOfUnevenCampaigns` and `TestAWaveOfLongJobsDoesNotShortenTheTimeLeft`.
