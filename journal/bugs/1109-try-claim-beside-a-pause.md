# 1109. `try_claim` misses free jobs beside a paused bag

- **Found by.** The tester of the clients.
- **How it showed.** With one node frozen, `try_claim` gave `None` beside 90 free jobs, since its pattern also matched a paused bag.
- **Cause.** No probe could pass over paused bags. So the library took a brief claim's time-out for proof that only paused jobs were left.
- **Fix.** From cluster version 5, an `rdp` with `for_jobs` runs the usual two rounds with `WatchJobs`, which sees what a claim sees. A change of the pauses starts it again. It uses no marks, since those stand for all bags.
- **Test.** `test_try_claim_beside_pauses.py`.
- **Cost.** Such a probe starts again after an election. With an older cluster or library, the old guess remains.
