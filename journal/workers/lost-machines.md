# A lost machine is not its jobs' fault

## Problem

A job that was lost with two workers became a suspect, and the next worker drained all its slots to run it alone. That rule was made for workers of a few slots that seldom die.
After 200 jobs had been preempted twice, a healthy loop of 100 slots ran one job at a time. A fleet that lost 30% of its machines in waves went from 99% busy to 9% (bug 513).

If a run is lost with probability p, a share pⁿ of healthy jobs reach n losses. Each then costs a whole machine about five job lengths: the wait for its longest job, and its own run.
With 64 slots and p = 0.02, two losses cost 13% of the fleet. With p = 0.2, as for bundles of an hour, five losses still cost 10%, and eight cost 0.1%.

## Options

A deterministic model plays machines of 64 slots second by second, with the loop's own rule: `go test ./internal/client/losses -run - -bench . -benchtime 1x`. Lost jobs return after 10 s, at the front of the bag.
The first two rows give the idle share of 100 machines. The others are whole campaigns of one-minute jobs with ten killers, which would take 6,000 s if no time were lost. They give the length, and how often a healthy job ran alone.

| Scene | Alone at 2, as before | Alone at 5 | Alone at 8 | Spread from 5 by quarters, alone at 8 |
|---|--:|--:|--:|--:|
| 30% go in three minutes, jobs of 10 s | 2.9% | 0 | 0 | 0 |
| 20% go each minute, jobs of a minute | 25% | 0.03% | 0 | 0 |
| Killers on one machine | 70,593 s; 630 | 70,953 s; 630 | 71,313 s; 630 | 17,591 s; 0 |
| Killers on 20 machines | 11,375 s; 560 | 9,486 s; 275 | 7,001 s; 22 | 6,842 s; 0 |
| The same, while 10% go each minute | 40,310 s; 2,430 | 11,009 s; 314 | 11,161 s; 228 | 8,257 s; 2 |
| Workers that each killer kills | 7 | 10 | 13 | 13 |

A higher threshold alone mends preemption, but not killers. A killer's neighbours return with it and are claimed together again, so their losses rise with its own, to any threshold. They must be parted.
So from the fifth loss on, such jobs may fill a quarter of a loop's slots, and each further loss divided that by four. It needs no change in the servers.

That still failed the model's test, which allows ten runs alone by healthy jobs in the last scene: one of its three seeds had 11. The test was loosened at first, and has been restored.
A sixteenth at six losses left a killer three neighbours, who were then one preemption from running alone. These are 60 seeds of that scene, and one of each other.

| Share at 5, 6 and 7 losses | Healthy runs alone: mean, most | Seeds over ten | Length, s | Killers on one machine, s | On 20, s |
|---|--:|--:|--:|--:|--:|
| 1/4, 1/16, 1/64 | 8.0, 25 | 16 | 8,584 | 17,591 | 6,842 |
| 1/4, 1/32, 1/64 | 7.3, 20 | 11 | 8,400 | 18,047 | 6,546 |
| **1/4, 1/64, 1/64**, chosen | 5.2, 13 | 4 | 8,319 | 21,094 | 6,690 |
| 1/8, 1/64, 1/64 | 5.2, 16 | 5 | 8,345 | 22,555 | 6,957 |

So the bound holds for the test's seeds, and for 56 of 60. A ninth loss before a job runs alone should lower it further, but each killer would cost one more worker. That was not tried.

These were rejected without being built:

- **Letting a job wait in its slot for room.** It is still claimed, so it shares the killer's next loss, and its slot idles. It goes to the back of the bag instead, after a second, so that a campaign's last jobs do not spin.
- **One such job at a time from the fifth loss.** A lone machine whose 192 jobs were preempted five times would run them one by one, which is the bug again.
- **Parking by losses alone, or at the first loss of a lone run.** A killer would cost fewer workers, but bad luck could park a healthy job.

## What it costs

A job that kills its whole worker now kills 13 before it is parked, where it killed 7. Fewer tries lower that to 9. A program or child that dies is seen by its worker, and fails its job at once.
Jobs that were spread out run late, and in a small fleet few at a time. Python's `jobs` has only the higher threshold, since it does not know how many jobs its program will run at once.

## What remains

The model's first test demanded that no healthy job ever loses a try, and the last scene refuted that. Its machines live ten minutes, so a job of ten minutes is lost in most runs, and now and then 13 times in a row.
Twenty such campaigns, with 2.6 million jobs, parked three healthy ones, of 408 to 737 s. The old rule parked 32, of 173 s and more. No rule can spare them all: such a job looks exactly like one that
exhausts its machine's memory at a random time, which must be parked. More tries or shorter jobs make it rarer, and the campaign's end reports it.
