# A worker's exit code: what counts as evidence

Release 0.4 deleted the verdict that this entry describes, and took the option "fail whenever a job is parked" below, with a flag to allow such jobs. Rejecting that option had been the wrong guess:
the verdict [was wrong both ways](../bugs/293-last-jobs.md), and took about 400 lines. The marks and the rules for a failure's cost remain, since they save tries.

The verdict at a campaign's end had been patched three times: an allowance of 7 jobs (bug 30), counts in parked jobs' errors (244), and counts to subtract from those (245).
Counts are tied to no job, so they outlived their batch (281, 286), died with their worker (294), and were too small to add up (292, 293).

## The rule

The only evidence against a job is that it failed, and that a worker then started another and finished it. Whoever first fails a job answers for it until it has that evidence.
A few bad last jobs never get any, so the end is an error only if it looks as a fault does, in which everything fails: many such jobs on one worker, or many left and none finished by anybody since.

A job that is passed over stays new, and goes to the back, where it looks like a machine that broke. So it carries a mark: a random name of the streak, and the request's stamp.
Whoever has finished a job that it started after that stamp has the evidence. Whoever finishes a job with a streak's mark knows that the streak was a machine's fault, and ignores its other marks.

| Option | Why not |
|---|---|
| Run a finished job again as a control | It alone tells bad last jobs from a machine that broke. But a program's own writes would be doubled with no crash, and Python's `for job in jobs` would yield a job that is none. |
| Allow no parked job without evidence | It was built first, and closes 293 whole. But it fails a healthy campaign whose last job is bad or fails slowly: see the rates below. The project's own example failed so, and so did several existing tests. |
| Count the campaign at every failure | A count of a large bag with a value in its pattern is a long search. |
| Fail whenever a job is parked | Every real library has bad molecules. |
| Charge a try for passing over | A broken worker would cost a thousand jobs a try. |
| A mark without a time | When a shared licence goes, each worker takes the others' marks for evidence. |
| The time at which the streak began | Machines seldom break at one instant. The last to break would trust all that the others pass over later, and park it. |
| A mark that names the worker | One outage would void all that the worker finds afterwards. |

## What it costs

Up to 7 last jobs, and those that were running, may still be parked by a broken worker that succeeds (293), unless they outnumber its successes. Only a control run could tell those from bad jobs.
The model's "last jobs that hang" expected success in 0.2. That was bug 30 itself: ten workers whose licence server stops answering see exactly those runs. The row still demands that nobody is stopped before all are parked.

Eight real workers ran 200 jobs of 0.1 s, of which 1% were bad, in 50 campaigns. In 50 more, the last 1 to 40 jobs failed as well, as after a lost licence.

| Rule | Healthy campaigns with an error | Broken campaigns in which all succeeded |
|---|--:|---|
| No parked job without evidence | 3 | 1, which lost 3 jobs |
| A count only when no job waits | 0 | 30, which lost up to 40: retries were always waiting |
| **As built** | 0 | 6, which lost 1, 3, 3, 4, 5 and 16 |

The strict rule's false errors grow with the fleet: one that has 60 bad jobs in its last round would have some every time. Bad molecules are in every campaign, a fault seldom begins in the last round, and parked jobs are reported and can be requeued. So the false error was judged the worse.

The model found one more road. A short outage among a lone worker's last 100 jobs parked 77 of them, and the success of the survivors then cleared it. Jobs that were parked on a guess are now cleared only by a job that had never failed.

## Slow failures and late workers

Those measurements had bad jobs that failed as quickly as good ones finished. A bad job that takes 40 times as long holds its slot 40 times as long, so 1% of the jobs fill a third of the slots, and a healthy campaign ends with many failures and no success (349).
A failure is therefore no sign of a fault if it lingered, as measured against the worker's mean. The longest success would be no measure, since under a program's own time limit it is as long as a failure.
A worker that joins when only passed-over jobs are left can never get evidence (354). Every worker leaves such jobs to the one that marked them.
The first fix of 349 passed the model, whose workers have one slot, and failed with 64 Python processes: the slow jobs were passed over, came back new, and were answered for in their second run.

The model bounds the tries that good jobs lose in every row. Rows with outages, or with several faults, state a bound of their own, which is near what was measured.
In "last jobs that hang", 9 or 10 of the ten workers doubt, by the order in which they meet the jobs.

## Order in place of length

Bad jobs that meet a script's own time limit take as long as the longest good ones, and so did not linger (392). The model was given workers with many slots, and played 40 campaigns
for each shape of fleet, with 10% of the jobs bad at random. That showed four roads to a false error, of which only the first had been reported.

| Road | Change |
|---|---|
| A job fails after one that started later has finished | It is excused whatever its length, unless such failures outnumber the worker's successes. |
| The very last job is bad while eight older ones await their retries | Only jobs that wait or are on their first try count as left. The list of claims tells. |
| A worker's last slot has a bad job, and its others have succeeded meanwhile | A single failure is a sign only if no job was finished there while it ran. Three must all still be unexplained at the end. |
| An idle slot gets the bad jobs that another worker has passed over | Only the first to fail a job answers for it. That also made the mark's bit for an excuse needless. |

These are the wrong verdicts in 40 campaigns, before and after. A broken campaign is wrong if it parks over 7 good jobs and all succeed. Its fault begins in or just before the last round.

| Workers × slots, jobs | Bad jobs fail at a limit | Bad jobs take the usual time | Jobs of 20 ms | Runs that start after a fault fail in the usual time | Runs that end after it fail |
|---|--:|--:|--:|--:|--:|
| 1 × 1, 300 | 0, 0 | 0, 0 | 4, 0 | 0, 0 | 0, 0 |
| 1 × 128, 120 | 37, 0 | 3, 0 | 1, 0 | 0, 0 | 0, 5 |
| 16 × 8, 120 | 37, 0 | 4, 0 | 5, 0 | 0, 0 | 0, 3 |
| 16 × 8, 400 | 27, 0 | 2, 0 | 3, 0 | 0, 2 | 0, 4 |
| 8 × 1, 200 | 2, 0 | 3, 0 | 5, 0 | 1, 5 | 0, 3 |
| 128 × 1, 400 | 21, 8 | 6, 3 | 3, 2 | 0, 5 | 0, 0 |
| 128 × 1, 1,300 | 24, 4 | 8, 4 | 12, 12 | 0, 3 | 1, 1 |

The last two columns are the price, and [it cannot be avoided](../bugs/293-last-jobs.md). With 1% of the jobs bad, no campaign of the ten shapes that were tried had a false error.

| Also tried | Why not |
|---|---|
| Let every run over the mean linger | It missed a fleet that breaks with one job each. |
| Leave out only the delayed jobs, and those that the worker knows | Slow retries are running, not delayed: 21 false errors in place of 8. |
| After three failures too, ask that nobody finishes another job | It ends most of the remaining false errors, but missed 40 of 40 faults that fail a job in a tenth of its time on 128 workers. |

On 150 seeds, six rows leave their bounds now and then. Four of those bound the tries that are lost to an outage, and were fitted to the five seeds that the test plays. In two, a broken fleet still ends
with an error, but from other workers than expected. The only wrong verdicts were 2 of 150 in "a fleet that breaks long after an outage", and they are the third limit below. The bounds were left as they are.

## Limits

- A fault that costs each worker at most two jobs may end in success, as may one that ends fewer running jobs than their worker has finished.
- The promise is of the fleet, and so is lost if the workers that had the doubts are killed. A worker that only gives later tries to a job may succeed.
- A fault that hits exactly the jobs which an earlier fault passed over, and begins before this worker has finished one of those, looks like bad jobs.
- In a fleet, bad jobs that a broken worker had passed over can lose their evidence when its marks are refuted. If they are then last, the workers end with an error.
- Marks need cluster version 3. Before it, a worker knows only the jobs that it has failed itself.
- A Python loop whose jobs run in a pool of processes does not see their failures. It ends with an error only if its last 8 new jobs are all parked, or its last 3 and 7 more of their bag after them.

[Only a sound process blames a job](sound-processes.md) has the rules that come before these verdicts.
