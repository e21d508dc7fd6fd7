# Choosing second copies

[Saved progress and second copies](saves-and-copies.md) has the rules that keep two claims on one job safe. This entry is about which jobs get a copy, where it runs, and how a worker asks. [Later changes](a-copy-only-helps.md) have the present figures.

## The problem

One slow machine sets a campaign's end, and a hung one postpones it for ever: no run of the bundles in [the whole bill](../speed/whole-bill.md) ended. The mark is an end within twice the longest healthy job, with 1% of the machines sick, for under 1% of the bill. There is one switch and no number.

## Who chooses

| Option | Verdict |
|---|---|
| Each worker looks at `held` | A million slots would each list the claims, and it is a second path beside the loop's claim. |
| Each leader, when a taker waits | A wide or keyed bag's shard may have only the hung machine's jobs, and so no finished one to compare them with. It also cannot see that other shards have work. |
| **Each gateway, for all its idle claims of a pattern** | Chosen. It adds up all shards' lengths, knows that the bag is dry, and knows its clients' hosts. Its cost is one call for each shard every 0.1 to 3 s, however many slots are idle. |

The offer of a copy is an attempt of the claim that already waits, so that claim still takes at most once, and the loop needed three lines. Nothing is reserved. If two gateways offer one job, the second attempt misses.

In the machine, a copy is an ordinary claim with its own lease and values, but the note stays with the holder, and counts pass the copy over. So leases, notices and checkpoints needed no new case.

## The rules

- **Late.** A job is late at the age beyond which 1% of all work lies. That bounds the cost by construction, for any lengths. A percentile of the count does not: by calculation, the 95th would cost about 6% of log-normal work while slots stay idle.
- **Slow workers.** Each finish adds its length in means, less two, to its worker's score. A slow worker's jobs are copied at once, and it is the last choice for a copy.
- **Silence.** The same rule as for lateness, on the gaps between saves. Such a copy yields to the holder's next save, because a healthy holder with uneven gaps would otherwise wait behind it.
- **Replacing.** A copy that outlasts one and a half late ages is replaced, and that time doubles. The holder is never given up for a copy that has not saved, since it may be a healthy job of a hundred times the usual length.

I also considered a budget, which earns 0.5% of the finished work and spends it on ever younger jobs. After an hour it would copy half a million running jobs at once, so I did not build it.

## The model

`go test ./internal/core/straggler -run Model -v -full` runs the package's own rules on one shard, with requests that take no time. Each row is three seeds of 10,000 slots, or 6,666 for the long jobs. "10 s, one job a slot" has 30,000, and "one of four slow" has 64.
Half a percent of the machines are slow and as many hung, and machines live for 2 h unless the row is calm, has no saves, or has one long job a slot. "Late hangs" has 1% hang just as the last job starts. Jobs of 30 min and of 1–4 h save.

The end is in lengths of the longest job, as the mean and the worst. Costs are percentages of the bill: all the time for which jobs had two runs, and the part of it in which the holder was healthy. The next four columns are the worst end without one rule, where 10 means never.

| Campaign | End | Copies | Needless | No scores | No silence | Any worker | No replacing | Cost of copying all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 s | 1.39 (1.63) | 0.06 | 0.05 | 1.63 | 1.63 | 1.63 | 1.63 | 1.07 |
| 10 s, four jobs a slot | 1.44 (1.50) | 0.67 | 0.55 | 1.54 | 1.50 | 2.23 | 1.50 | 7.77 |
| 10 s, half idle, a tenth hang late | 2.92 (3.77) | 0.84 | 0.38 | 2.73 | 3.77 | 4.65 | 10.02 | 7.77 |
| 10 s, half idle, late hangs | 1.71 (1.90) | 0.59 | 0.55 | 2.06 | 1.90 | 2.06 | 10.00 | 8.25 |
| 10 s, half the slots idle | 1.28 (1.46) | 0.89 | 0.49 | 1.57 | 1.46 | 1.63 | 1.46 | 38.48 |
| 10 s, late hangs | 1.50 (1.59) | 0.09 | 0.06 | 1.59 | 1.59 | 1.59 | 1.59 | 1.04 |
| 10 s, one job a slot | 1.35 (1.56) | 0.88 | 0.80 | 1.60 | 1.56 | 1.56 | 1.56 | 6.31 |
| 10 s, one of four slow | 0.83 (0.93) | 0.63 | 0.00 | 2.49 | 0.93 | 0.93 | 0.93 | 1.22 |
| 10 s, one slot a machine | 1.27 (1.57) | 0.07 | 0.05 | 1.57 | 1.57 | 1.57 | 1.57 | 1.09 |
| 30 min | 1.26 (1.35) | 0.10 | 0.06 | 1.35 | 1.64 | 1.35 | 1.35 | 1.48 |
| 30 min, equal lengths, no saves | 0.99 (1.00) | 0.08 | 0.03 | 1.24 | 1.00 | 1.00 | 1.00 | 0.89 |
| 30 min, late hangs | 0.98 (0.99) | 0.13 | 0.10 | 0.99 | 2.11 | 0.99 | 1.01 | 1.50 |
| 30 min, no saves | 0.97 (0.98) | 0.10 | 0.05 | 1.51 | 0.98 | 0.98 | 0.98 | 1.67 |
| 1-4 h | 1.17 (1.27) | 0.09 | 0.08 | 1.25 | 1.39 | 1.27 | 1.27 | 0.70 |
| 1-4 h, calm | 0.99 (1.00) | 0.09 | 0.05 | 1.52 | 1.00 | 1.00 | 1.00 | 1.57 |
| 1-4 h, one job a slot | 1.46 (1.51) | 0.24 | 0.01 | 1.51 | 1.73 | 1.51 | 1.51 | 12.16 |
| 1-4 h, one job a slot, all healthy | 0.85 (0.94) | 0.03 | 0.03 | 0.94 | 0.94 | 0.94 | 0.94 | 15.04 |

So a copy that hangs without warning is replaced, but can take the end past the mark. With a tenth of such machines it does. With 1% it did not in these seeds, but one job can by calculation reach 2.8 times the longest.

## On real nodes

These are single runs of `bench fleet` on four cores, which other work shared at times, with three nodes. All were verified. They are from before the changes to credit and to the count below.

| Run | End, in longest jobs | `discarded`, % | Server µs a job |
|---|--:|--:|--:|
| `--slots 50000 --work 40s --sigma 1 --longest-job 60s --boot 5s` | 0.98 | 0 | 547 |
| The same with `--second-copies` | 0.99 | 0.76 | 572 |
| And with `--slow 0.5 --hung 0.5 --kill-leader` | 1.15 | 0.63 | 415 |
| `--campaign simulations --compress 480 --slots 4000 --machine-slots 8,16 --state-bytes 5000 --work 90s --kill-leader` | 1.19 | 0.31 | |

The first three have only four jobs a slot, so their copies cost under 0.7 s a slot. A million slots were not run.

## What I got wrong

- **Finished jobs alone.** They are the short ones, so the healthy run above first cost 1.12%, and the model 1.37%. The lengths now count the running jobs, by Kaplan and Meier.
- **Silence without saves.** It then only repeated the rule of lateness with a lower limit, and replaced a healthy copy a second before its end, at 2.13 lengths.
- **Credit for ever.** A machine that hung after hours of health was never found slow. Losing a long run to a copy now ends its credit. Together with a fixed order of the model's survey, which had been random, that took the worst late hang from 2.07 to 1.90, and a tenth of them from 8.55 to 3.77.
- **A count that went with the claim.** A copy that saves and then fails sends its job back to the bag, which forgot how many there had been. A tester's broken worker so stopped a healthy holder 73 times in 90 s. The count now stays in the job's note.
- **The cluster's clock.** In the simulation, one jump of the clock made a bag's jobs late only after 94 minutes, and an outage would do the same. A cap at a multiple of the usual length would copy every real job of a screen whose filter ends most at once. So a leader logs such breaks, and lengths leave them out.

The simulation also found [a claim whose loss was never told](../bugs/2390-dead-keeper.md).

## The last twenty jobs

On [separate machines](../speed/where-the-time-goes.md), about twenty jobs held a million slots for 50 to 70 s, and a better choice of workers did not help. The model could not show that: with 200,000 slots and the table's lengths, it ends after 0.98 longest jobs. It has one shard.
A real run on 64 shards, with every run of its last ten jobs printed, showed why. That run was overloaded. Nine had been on slow machines, and had waited for their first copy until they were late.

| Cause | Now |
|---|---|
| Workers move between shards, so the shard with a slow worker's last job often had no score for it. And 1% of sick machines do about 1% of the work, which pushes the late age out to the longest job. | Each round tells all shards of the workers that any has found slow. A dozen usual jobs on a shard clear a worker there. |
| A copy was replaced after one and a half late ages, whether it was on a sick machine or merely long. | If the holder is slow, and has lost another job to a later run, **the holder** is replaced, after a quarter of a late age. An eighth took one campaign of the model to 1.01% of needless copies, past its mark. That covers both cases, and stops no healthy run. |
| Every gateway walked all claims, and gave up on a walk after a second. | Gateways share one walk for each pattern, after which the shard rests for 8 µs a claim. Meanwhile they get its findings at once, with the listed jobs looked at anew (`leader/surveys`). |

With 200,000 slots and a longest job of 14 s, [the end fell from 21.1 to 14.8 s](../wide/dealing-jobs.md#measurements), in a build that waited an eighth and also dealt jobs out. A shard of 700,000 claims so finds a new straggler up to 6 s later than it could. The late age is still pushed out by sick machines.

## Left out

- A claim whose connection has ended is not copied before its lease runs out. That would save about one lease at the end, but double every long job whose worker only reconnects.
- A worker never copies its own job, so a campaign with one worker gains nothing.
- Until a job with the switch has finished or saved, none is copied.
- A job that hangs everywhere is never parked, since copies cost no try. It needs a time limit.

## The last job of the bundles

At a million slots, [one job outlasted the run](../speed/where-the-time-goes.md#the-bundles). That run kept no record of it, but a small fleet with 2% of its machines sick showed a job with both runs on hung machines for 24 s, where silence is noticed after about 4 s. [Leaving early](../workers/leaving-early.md#why-the-bundles-left-late) has the runs and their figures. The model's table above is from before these changes.

| Cause | Now |
|---|---|
| Every copy that ended doubled the wait for the next, also one that its worker had handed on in order to leave. | A copy that has saved and is handed on does not count. One that fails, is lost or is silent still does. |
| A copy on a slow machine saves on time, so it was replaced only after one and a half late ages. | A late job gets a new copy whenever its copy has saved a quarter of the job's time. The oldest run ends, and that does not count either. The waits grow with the job, and each needs saved progress, so a long job cannot be stopped for ever. |
| Healthy machines left and sick ones stayed, so the last copies often landed on those. | Sick ones leave too. |

No claim ends in a new way, so `saves.pml` is unchanged. The model of campaigns could not show any of this, since its machines never leave.

The limit for silence is still pushed out by many hung runs and by an overload, to 10 s and more for saves a second apart. Such jobs are then copied when they are late.
