# A further copy replaces none

This changes one rule of [a copy can only help](a-copy-only-helps.md). It belongs to cluster version 7.

## The problem

[The main job](../speed/falling-behind.md) took 269 s against 220 s in release 0.6, since seventeen of its longest jobs ended 55 s after all others. A job had two claims at most. A copy that had outlasted one and a half late ages was therefore replaced, and a healthy one of a long job looks just like a hung one. Release 0.6 replaced the sick first run instead, which could stop a healthy run too.

The model of campaigns confirms that. With 400,000 slots, the main job's lengths and 1% of sick machines, the late age is 32 s. Each of the last twelve jobs took 50 to 56 s, had a healthy copy from second 3 of the end, lost it at second 51, and ran again.

## The options

| Option | The main job's end, in longest jobs | Verdict |
|---|--:|---|
| Replace the copy | 1.78 | It stops healthy runs on a guess. |
| Replace a sick first run, as in 0.6 | Not run | So does that. |
| Wait longer before replacing | Not run | Some job is always longer, and hung copies hold up the end for as long. |
| **Set the copy aside** | 0.98 | Chosen. |

A copy that is set aside keeps its claim, and may save or finish. The policy looks only at the latest copy, as before, so the waits and the parking of bad jobs did not change. A stored save ends all other copies, so they always descend from the stored state. The oldest succeeds a first run, because only it can have made the last save.

## Hedging

Since a further copy stops nothing, it can come early. That is what ends a campaign whose copies land on machines that have just hung. These are the worst of three seeds, and the costs are means, in percent of the bill.

| A further copy comes after | "A tenth hang late": end | Cost | "Half the slots idle": end | Cost |
|---|--:|--:|--:|--:|
| One and a half late ages | 2.79 | 0.94 | 1.53 | 0.91 |
| A quarter, if the first run's worker is sick | 1.89 | 1.13 | 1.27 | 1.07 |
| A third, likewise | 2.16 | 1.04 | 1.52 | 0.99 |
| **A quarter, and only once no job has begun for as long** | 1.90 | 1.12 | 1.53 | 0.91 |

So every campaign of the model now ends within twice its longest job. With a tenth of all machines hung, copies cost over 1%, of which 0.49% are those of healthy jobs. Hedging for every worker that was merely slow took the needless copies of "one job a slot" from 0.8% to 1.3%, so 0.6's stricter test of a sick worker is back.

## What I got wrong

The first runs of the main job in the model showed no replacement at all. The model has one shard, whose record remembers 131,072 jobs. A large fleet's last jobs, which are the long ones, then push the late age to 44 s. The figures above are with 64 times that memory, as 64 shards have. One run with a million slots and the small memory ended after 1.52 longest jobs under either rule, and was not traced.

## What is left

- One worker never has two runs of a job, since they might share its files. So a worker's overdue copy is still replaced by its own next, if no other worker takes that. With only one healthy worker, a long job can so start again, each time with twice as long.
- The latest of five copies is replaced too, after at least 24 late ages or the same multiple of the limit on silence.
- Failed copies can still end a first run; see [3447](../bugs/3447-failed-copies-park-a-healthy-job.md).
- The Spin model has one copy that is set aside, and holds in 11,671,913 states with three runs. The search with four sets none aside, and is as it was.
- The main job has not been run again on real machines.
