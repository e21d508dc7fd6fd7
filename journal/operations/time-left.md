# The time left

160 jobs of 20 to 100 s ran on 40 slots. After 29 s the page gave 1 min 26 s where 4 min 23 s were left, and later 30 s for the last 86 s ([bug 1851](../bugs/1851-dashboard-gives-wrong-figures.md)). It went by the mean of the finished jobs, which at first are the shortest, and took each claim for half done. `status` had a formula of its own.

The gateway now makes the one estimate (`gateway/outlook`), and both only show it. Shards already report the lengths of finished jobs and the ages of claims, so nothing new is sent between nodes.

- The Kaplan-Meier estimator joins lengths and ages. The remembered lengths are weighted up to all finished jobs, since they fade and the ages do not.
- Nothing is known of a job that is older than all finished ones. The estimate is made as if it ended now, and as if it ran as long again. If those differ by over a quarter, there is no figure.
- The end is that of the last job, and not of the mean one.
- Short jobs go by the rate between listings, since one count of their claims says little.

`TestTheTimeLeftIsAboutRightOrLeftOut` looks at simulated campaigns every 2 s. Every figure must be within a quarter of the truth, or within what chance does to the last jobs.

| Tried | Outcome |
|---|---|
| A claim in the bucket of the longest finished job counts as ending there | After 22 s of the campaign above, 68 s for 279 s. |
| It counts as outlasting that job, with three times its age for the second estimate | No wrong figure there, but one in only 59 of 151 looks. With one slot, 407 s for 325 s. |
| **It counts as ending there, and there is no figure until as many jobs are done as are running** | Chosen. A figure in 107 of 151 looks, and in 83% to 98% for five other campaigns. |

The first wave cannot show a kind of job that none of its slots has met. The estimate also assumes that the number of slots stays as it is.
