# 1232. A cancel beside a dead shard removes no waiting job

- **Found by.** A record of requests under faults.
- **How it showed.** Some shards of a wide bag were down. `cancel` timed out, and the jobs on the others were still there.
- **Cause.** Every client first removes the delayed matches, so that none escapes by falling due. That pass ends with a "none", which needs every shard.
- **Fix.** Those takes have `or_waiting`. While a shard is silent, the gateway has them look in both areas in turn. Attempts and their decisions are as before, and only the delayed area can give a "none".
- **Not chosen.** Removing the waiting matches first only moves the fault to the delayed ones. Running both passes side by side needs a new way to do that in four clients.
- **Limit.** It needs cluster version 5 and a client of 0.5.
- **Test.** `TestACancelRemovesTheJobsOfLiveShardsWhileOthersAreDown`.
