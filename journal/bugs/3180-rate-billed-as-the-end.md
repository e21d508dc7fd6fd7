# 3180. The bill booked a rate or a pause as the wait for the last jobs

- **Found by** the tester of the dashboard.
- **How it showed.** At 5% done, 86% of the bill was "waiting for the last jobs", with advice to use second copies.
- **Cause.** A loop took any unanswered claim beside a running job for the end.
- **Fix.** The answer to a report says whether a pause or a rate may apply. Only then does a waiting loop look for a job, once for each report, and its time is idle if there is one. The page and `status` name the pause or the rate, and the time left heeds a rate. A part of its own was rejected, since the parts are a stored array.
- **Tests.** `TestSlotsThatWaitForARateAreIdleUntilTheLastJobs`, `TestSlotsThatWaitForAPauseAreIdle` and `TestTheTimeLeftHeedsARateAndJobsThatSayLater`.
- **Limits.** A loop hears of a new pause one report late. Workers of release 0.6 book as before.
