# 2920. Bad urgent jobs kept a worker with slow children from all others

- **Found by** the case of [bug 65](65-bad-urgent-jobs.md), which passed on 0.5 and failed beside it on 0.6.
- **How it showed.** Behind 50 bad jobs of priority 5, Python's `work` finished no healthy job in 92 s on starved cores. With a `setup` of 8 s it finished none in 381 s, and with the fix 212 in 230 s.
- **Cause.** Such jobs are set aside for twice the time of one pass over them, which counted only their runs. Since [only a sound process blames a job](../workers/sound-processes.md), each also costs a new child. So the first came back before the last had failed. The delay doubles only up to a minute, and a pass that takes longer never ended.
- **Fix.** A pass includes the time for new children and for excused runs.
- **Test.** `loop.TestBadUrgentJobsStayAsideThoughEachNeedsANewProcess`, which fails without the fix. No test holds the time of the excused runs.
- **What is left.** The worker still needs two passes, with a new child for each job.
