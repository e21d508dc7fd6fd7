# 293 and 392. Bad last jobs and a late fault look the same

A worker observes the jobs that it gets, when each run starts and ends, how it ends, and the cluster's counts.

## Proof

Take any campaign in which a fault begins at some instant, after which every run fails, and let F be the jobs that were not finished by then. Take a second campaign on healthy machines, whose bad jobs are
exactly F, and fail with the same code after the same time. Every worker observes the same in both. The first needs an error and the second success, so any rule is wrong in one of them, for every F.

| Bug | The broken campaign | Its healthy twin |
|---|---|---|
| 293 | A licence expires after 13 of 20 jobs. | The last 7 molecules are bad, as in the model's "a few bad jobs last". |
| 293 | A disk goes away while the 12 longest of 120 jobs still run. | Those 12 meet their script's time limit, as in the first report of 392. |
| 392 | A fault begins at one worker's third last job, and reaches the others as their jobs end, as in 244. | That worker's last three jobs are bad, and so are five or more that others are running. |

Only a run that is known to be good could tell the twins apart. Repeating a finished job would double its program's own writes with no crash. A job that is saved for the end may be bad itself, and makes every campaign one job longer.

## The answer that was chosen

Neither answer loses a job: in both, F is parked with its errors, the worker says how many jobs are parked, and `parked requeue` brings them back. So the rule goes by which twin is the likelier. It errs towards success,
since every library has bad molecules, and few faults begin in a campaign's last round. [verdicts.md](../verdicts.md) has the rules that were tried, and how often each was wrong.

With a share p of bad jobs, about one worker in 1/p³ ends with three in a row: one in a thousand at 10%, and one in a million at 1%. That is what remains of 392.
