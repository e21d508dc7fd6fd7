# 3181. The dashboard showed a campaign as running while its jobs said "later"

- **Found by** the tester of the dashboard.
- **How it showed.** The card was green, with a time left. If no job had finished, it said "jobs have failed".
- **Cause.** The page ignored the node's list of such jobs, and nothing counted those runs.
- **Fix.** Leaders count them. The estimate treats them as it does failures, and the page warns and lists the jobs.
- **Tests.** `TestJobsThatKeepSayingLaterDoNotLookHealthy` and `TestTheTimeLeftHeedsARateAndJobsThatSayLater`.
- **Limits.** After a change of leader, the page says "jobs have failed" until one next says "later". The stored count of retries does not tell the two apart.
