# A copy can only help

This replaces the rules of [who may save](saves-and-copies.md), and some of [which run a copy replaces](second-copies.md). They still hold before cluster version 7, in `machine/second_copies_v6.go`. [saves.pml](../../models/saves.pml) has the new ones. Since then, [a further copy replaces none](further-copies.md), which has mended the last rows of the table below.

## The problem

Only a job's youngest claim could save, and a further copy could end its oldest. Both acted on a guess about lateness. Testers found seven ways in which that silenced a healthy run, threw a finished one away or hung a campaign ([3003](../bugs/3003-hung-copy-silences-a-run.md) to 3006, and [3014](../bugs/3014-bad-job-on-a-hung-machine.md) to 3016). The fresh start before the last try turned wrong blame into [lost states](../bugs/3000-broken-machine-deletes-saves.md).

## The rule

**A save is stored if its run descends from the stored state. Otherwise that run's claim ends, at no cost.** So a holder's save ends its copy. A copy's save overtakes the holder, which stays until its own next save, and may finish first. The same bytes change nothing.

| Option | Verdict |
|---|---|
| Each run keeps a state of its own | No run is ever stopped. But when the faster one dies, the slower one's next save steps back. |
| The holder's save always wins | A holder that wakes from a stall would delete hours of its copy's confirmed work. |
| An overtaken run goes on without saves | `save --wait` has no true answer then, and at a notice the run loses everything. |
| **The first to save wins** | Chosen. Alone it leaves a slow machine its job, since a timer rings there as often as anywhere. |

Two rules in the client keep a healthy holder from being overtaken for nothing. A copy's first state is [tentative](../bugs/3440-promoted-copy-keeps-its-first-save.md), since it is often what was loaded, with a new date. And a run that has succeeded sends no more.

## Slow machines

The review proposed that a slow holder's next save should end its claim. That could throw away a run that had just finished, and would refuse what a program saves on SIGTERM. So the shard only **asks**, in its answer to that save. The loop then stops the run as it does when it leaves early, unless the handler has returned, and only after a state that has not waited for the pace. A library of 0.6 ignores the request, so its slow runs are not relieved.

This is still a guess, and costs a healthy job one start and one fetch each time. It is therefore made only for an idle worker that has finished a job, and the turns grow with the job. A late job that keeps saving gets no other copy, since its next save would end that. Copies are thus no more than before, where the review's rule made up to four times as many.

## A bad job on a hung machine

A hung holder with a bad job looks just like a long, healthy one beside a machine that cannot run it, as for lack of memory. The review counted copies' failures as tries, which parks the healthy job within five quick failures. Here the holder is given up after seven failed copies, at the cost of [at most one try](../bugs/3447-failed-copies-park-a-healthy-job.md), and the doubling waits go with the job. So a healthy job soon gets a run that is long enough, and a bad one is judged by ordinary runs. Workers that have finished nothing need twelve, and so does one that fails alone. Without them, a campaign whose only healthy worker is new would never end.

## The model of campaigns

`go test ./internal/core/straggler -run Model -v -full`, with three seeds of the campaigns that [the earlier entry](second-copies.md#the-model) describes. A run that resumes now first fetches its state, for 10 s in jobs of 30 min and for a minute in those of 1 to 4 h. The cost of copies is in percent of the bill. It includes their fetches, and those of the runs that follow a holder which they have stopped. Release 0.6 fetched for free. The end is the worst, in longest jobs.

| Campaign | End in 0.6 | End | End without relief | Cost in 0.6 | Cost | Copies in 0.6 | Copies |
|---|--:|--:|--:|--:|--:|--:|--:|
| 30 min | 1.35 | 1.23 | 3.48 | 0.10 | 0.03 | 897 | 784 |
| 30 min, late hangs | 1.04 | 1.00 | 1.01 | 0.13 | 0.04 | 1,224 | 1,078 |
| 30 min, a last fifth without saves | | 1.70 | 3.61 | | 0.08 | | 858 |
| 30 min, one slot a machine | | 1.72 | 4.36 | | 0.03 | | 839 |
| 30 min, half the slots idle | | 1.18 | 2.73 | | 0.29 | | 4,625 |
| 1-4 h | 1.26 | 1.46 | 1.98 | 0.09 | 0.03 | 1,047 | 672 |
| 1-4 h, calm | 1.00 | 1.00 | 4.23 | 0.09 | 0.04 | 788 | 873 |
| 1-4 h, one job a slot | 1.51 | 1.52 | 4.54 | 0.24 | 0.16 | 162 | 165 |
| 1-4 h, one job a slot, all healthy | 0.94 | 0.95 | 0.94 | 0.03 | 0.02 | 119 | 119 |
| 10 s | 1.62 | 1.63 | | 0.07 | 0.06 | 652 | 610 |
| 10 s, half the slots idle | 1.51 | 1.46 | | 0.90 | 0.89 | 7,627 | 6,907 |
| 10 s, half idle, late hangs | 1.68 | 1.90 | | 0.64 | 0.59 | 1,416 | 1,370 |
| 10 s, half idle, a tenth hang late | 1.79 | 3.77 | | 0.98 | 0.84 | 2,021 | 1,768 |

The other campaigns without saves changed by at most 0.06 in their ends, and cost at most 0.88%.

**What it cost.** The last two rows are the price of never ending a holder for its worker's record. Release 0.6 replaced the holder if its worker was slow and had lost a race, which helped when the copy had hung too. A healthy worker with jobs of random length meets both conditions. With a tenth of all machines hanging at once, which is beyond the target, the end is now past twice the longest job.

On real nodes, `bench fleet --campaign simulations --compress 480 --slots 2000 --machine-slots 8,16 --state-bytes 5000 --work 60s` lost 7.67% at release 0.6 and 7.84% now, of which discarded runs were 0.32% and 0.07%. Those are single runs, side by side on four busy cores, so the totals do not differ by more than chance. Both were verified.

## What I got wrong

- **One count for all copies.** Failed copies doubled the wait for replacing a hung one, and the other way round. `sim.TestSickFleet` then had bad jobs that were not parked after an hour, in 6 of 60 seeds. Replacements now have their own count.
- **Replacing a copy for its age.** That stopped a healthy copy which was saving. Now only silence does.

## What is left

- A copy is still replaced on a guess [by its own worker's next](further-copies.md#what-is-left).
- A copy whose first save is waited for, and has new bytes, overtakes a healthy holder. The holder then loses its work since its last save. Each time doubles the wait for the next copy, and teaches the bag the longer gap.
- A hung machine that keeps asking for jobs can get a bad one again, and each such round takes twice as long.
- The Spin model holds in 2,484,938 states with three runs, and in 44,202,058 with four. It does not show that campaigns end, which the simulation does.
