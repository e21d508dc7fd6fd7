# 293 and 392. Bad last jobs and a late fault look the same

- **How it showed.** A worker whose licence expired parked its last seven jobs and exited with 0 (293). A healthy worker whose last three jobs were bad exited with 4 (392).
- **Cause.** A verdict at the campaign's end guessed between two cases that cannot be told apart, as the proof below shows.
- **Fix.** The verdict is gone, and the exit code states a fact. Any parked job gives 5, `ErrParked` or `Parked`, unless the user allows parked jobs.
- **Tests.** `cli.TestWait`, `test.TestEveryWorkerOfAFleetReportsTheLastJobsThatAreParked`, and Python's `test_campaign_ends.py`.
- **Cost.** Every program that expects some bad jobs must add `--allow-parked` or its like.

The rest of this file has the guesses that came before, and why none could work. A worker observes the jobs that it gets, when each run starts and ends, how it ends, and the cluster's counts.

## Proof

Take any campaign in which a fault begins at some instant, after which every run fails, and let F be the jobs that were not finished by then. Take a second campaign on healthy machines, whose bad jobs are
exactly F, and fail with the same code after the same time. Every worker observes the same in both. The first needs an error and the second success, so any rule is wrong in one of them, for every F.

| Bug | The broken campaign | Its healthy twin |
|---|---|---|
| 293 | A licence expires after 13 of 20 jobs. | The last 7 molecules are bad, as in the model's "a few bad jobs last". |
| 293 | A disk goes away while the 12 longest of 120 jobs still run. | Those 12 meet their script's time limit, as in the first report of 392. This twin holds only for one try. |
| 392 | A fault begins at one worker's third last job, and reaches the others as their jobs end, as in 244. | That worker's last three jobs are bad, and so are five or more that others started after its last success. |

The proof does not cover all that is open:

- **Later tries.** After a lost disk, a retry fails at once, while a job that meets a time limit fails slowly again. An exact twin needs a bad job that leaves a spoiled file behind.
  The rules do not use this evidence: see the last attempt below. So 64 processes with 64 jobs and two tries can park 16 healthy ones and succeed, as in 0.2. Before 392 was narrowed, that was an error.
- **Older claims.** In the case of 392, the other worker's jobs all start before this one's successes, and half of them succeed after its failures. No fault does that, and the ages of the claims show it. See the attempt below.

Only a run that is known to be good could tell true twins apart. Repeating a finished job would double its program's own writes with no crash. A job that is saved for the end may be bad itself, and makes every campaign one job longer.

## The answer of release 0.3

Neither answer loses a job: in both, F is parked with its errors, the worker says how many jobs are parked, and `parked requeue` brings them back. So the rule goes by which twin is the likelier. It errs towards success,
since every library has bad molecules, and few faults begin in a campaign's last round. [verdicts.md](../workers/verdicts.md) has the rules that were tried, and how often each was wrong.

With a share p of bad jobs, about one worker in 1/p³ ends with three in a row: one in a thousand at 10%, and one in a million at 1%. But every worker's exit code counts, so a fleet meets 392 far more often.
For 6,000 workers, that is up to 6 false errors in each campaign at 10%, and one in 170 campaigns at 1%. With 128 workers and 10%, the model's other rules included, 2 to 12 of 40 campaigns had one.

## The attempt with the ages of claims

The Go model left out the claims that are older than the start of the worker's last success. It played 40 campaigns for each of five fleets, from 8 × 1 to 128 × 1 and 16 × 8 slots, with two tries:
in three ways with 10% of the jobs bad, and in four with a late fault. A loop that works ahead claims a job before it starts it, which was modelled by making each claim older.

| Rule | False errors in 600 | Missed faults in 800 |
|---|--:|--:|
| As built | 19 | 58 |
| Allow as many more parked jobs as there are older claims | 19 | 59 |
| Doubt only if 8 jobs are left without those, also among the fresh ones | 19 | 58 |
| The same, with claims one job ahead | 19 | 64 |

It would decide the case, but spared no campaign whose bad jobs were scattered at random. A claim's age is not its run's, so the last row also fails "a fleet that breaks with one job each", which is bug 292. It was left out.

## The attempt with the timing of retries

A retry was called hasty if it failed in less than a quarter of the time of the job's first try on that worker, less 10 ms, and no later job had succeeded there. The Go model played 40 campaigns of one-minute jobs for each of seven fleets:
1 × 1 with 300 jobs, 1 × 64 with 64, 1 × 128 with 120, 16 × 8 with 120 and 400, 8 × 1 with 200, and 128 × 1 with 400. In a healthy campaign, 10% of the jobs were bad at random.
A broken one had a fault within a job and a half of its end, and was missed if it parked over 7 jobs and all succeeded. These are the wrong verdicts in 280 campaigns with two tries.

| Campaign | As built | A: answer for each job with a hasty retry | B: doubt at three such jobs | C: as B, against the worker's slowest first try of any job |
|---|--:|--:|--:|--:|
| Broken: runs under way fail at their end, and later ones at once | 33 | 12 | 12 | 4 |
| Broken: all of those fail in the usual time | 47 | 47 | 47 | 47 |
| Broken: runs that start later fail in the usual time | 4 | 4 | 4 | 4 |
| Broken: runs that start later fail at once | 0 | 0 | 0 | 0 |
| Healthy: bad jobs meet a limit each time | 3 | 3 | 3 | 3 |
| Healthy: they take the usual time | 3 | 3 | 3 | 3 |
| Healthy: half of them fail at once | 3 | 3 | 3 | 30 |
| Healthy: they take the usual time, and their retries fail at once | 2 | 2 | 2 | 25 |
| Healthy: they meet a limit, and half of the retries fail at once | 8 | 17 | 67 | 81 |
| Healthy: they meet a limit, and all retries fail at once | 1 | 44 | 79 | 121 |

With five tries, A and B gave the same false errors within three, and C more. Rule A is a few lines, and finds all 21 lost disks that were missed on a lone worker with many slots, but none in a fleet, where a worker has few such jobs and others get its retries.
On the same lone workers, it fails 43 of 80 healthy campaigns whose retries fail at once. That takes only a script that begins with `mkdir`, or a program that refuses the half-written output of a run which met its limit.
It is the first report of 392 again, needs no fault, and would recur in that user's campaigns. No rule helps the case of 293, where first tries and retries fail alike. All were left out.
