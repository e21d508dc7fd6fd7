# Leaving early

## The problem

The end cost the simulations 1.1 to 1.5 points of [the whole bill](../speed/whole-bill.md#the-three-campaigns), and the bundles 2.2 to 2.6. Sick machines cost about one.

## Options

| Option | Verdict |
|---|---|
| A wholly idle worker leaves | Not built. A machine of 64 slots is wholly idle only when nearly all jobs have ended. |
| **A half idle worker leaves, and hands each job on at its next save** | Chosen. No work is lost, and the jobs gather on fewer machines. It uses what a notice does, but jobs hear none. |
| Each worker decides from a count | All would see the same count, and leave together. |
| One shard decides for the fleet | It would keep fewer machines than eight for each node, but needs every loop's present state. A gateway has that of its own loops, and a reserve on each is one for all. |
| A worker leaves once copies keep overtaking it | Not built. Copies are made only while the bag is dry, so a hung machine would be found only at the end. |
| A worker leaves once its jobs have long been silent | Not built. It could win 0.4 points, but a job that hangs everywhere would end one healthy worker after another. It needs copies of silent jobs while the bag is full, as proof. |

A worker that leaves ends with exit code 3. With 0, a script would take the campaign for done, and a Kubernetes Job would replace no more pods.

## Figures

These are single runs on 32 cores, of 194403e4 and of this change with those of [storing a save once](../jobs/storing-saves-once.md). They have the flags of `bench/whole-bill.sh`, but only 100 s of work instead of 180, so the end weighs nearly twice as much. Their folders were in memory, and two other fleets ran beside them. The host was busier in the earlier runs, which raises `idle` and `saving`. All were verified.

| Campaign | Build | Lost, % | `end` | `sick` | `killed` and `stopped` | Reported `machines` | Reported `slow` | Gap |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Simulations | Before | 6.70 | 2.01 | 1.35 | 1.66 | 3.16 | 0.06 | −0.36 |
| | After | 5.20 | 1.29 | 1.37 | 1.59 | 2.37 | 0.28 | −0.61 |
| Bundles | Before | 6.93 | 3.61 | 0.88 | 0.57 | 0.99 | 0.11 | −1.59 |
| | After | 3.54 | 1.07 | 0.90 | 0.52 | 0.62 | 0.33 | −1.08 |

The end was no longer: 18.6 s against 19.5, and 9.3 s in both. The simulations gain less, since eight machines on each node are a tenth of their fleet.

## The reported bill

Three causes were mended, and the table has only their sum. A hung machine's open time was booked as lost with it, and is now slow. A machine with notice could go before its last report, so it now reports once its runs have ended. The time in Go's `Save` counted as work.

A slow machine that saves by the clock still looks healthy, which is about 0.4 points. The rest of the simulations' `machines`, 0.8 points, is not explained.

## Why the bundles left late

At [a million slots](../speed/where-the-time-goes.md#the-bundles), 840,000 were paid for while 49,000 worked. The nodes had done their part: one gave 18,000 permits to about 3,000 loops. The rest was found by printing every permit's fate and every run of a small fleet. The table above, which chose half idle workers, is outdated by this section.

| Cause | How it showed | Now |
|---|---|---|
| A loop stayed if any job was waiting. But each job that another leaver hands on waits for a moment. | 2,543 of 3,813 permits ended so. | It stays only if more are waiting than its node has room for. |
| A run that had a second copy could not save, and so was never handed on. | The last jobs all have copies. In the test that failed by chance, no first run was handed on in eight tries, so it passed only if a copy had landed on a worker that could leave. | A shadowed save also ends a leaver's run. |
| A loop had to have finished or saved a job. | Hung machines and late replacements stayed to the end. | Only the loops that stay need that. |
| A loop had to be half idle. | Slow machines finish little, so handed-on jobs kept them full. Six of them ran a fifth of the last 360 runs, and got 14% of the new ones. | The rule is gone. A sick machine leaves as soon as any other does. |

The rule of being half idle had also guarded against stale sums. Handed-on jobs now stay on the reserve for half a period instead. The reserve went from one idle slot for two busy ones to one for four, which was not measured alone.

These are single runs on four busy cores, of `--campaign bundles --compress 120 --slots 16000 --machine-slots 8,16 --work 30s --save-every 1s --state-bytes 100 --slow 1 --hung 1`. The host stole about 20%, so the costs of the last three cannot be told apart.

| Build | End, in longest jobs | Its cost, s a slot |
|---|--:|--:|
| Before | 2.44 | 10.6 |
| The first three changes and [those to copies](../jobs/second-copies.md#the-last-job-of-the-bundles), with a fifth idle in place of half | 1.38 | 4.1 |
| And only loops that could leave count as stayers (not kept) | 1.76 | 5.4 |
| No rule of idleness | 1.25 | 5.3 |

The next are three seeds each on 32 cores, and all were verified. The bundles had `--compress 160 --slots 100000 --work 20s --save-every 1s --state-bytes 100`, and the simulations `--compress 960 --slots 10000 --work 20s --state-bytes 200`. The last column scales the cost to the campaign's real length, by calculation.

| Campaign | Build | End, in longest jobs | Its cost, s a slot | Points of the whole bill |
|---|---|---|---|--:|
| Bundles, on a quiet host | d357d8fa | 1.53, 1.55, 1.42 | 8.1, 8.0, 8.1 | 1.5 |
| | d42ec407 | 1.47, 1.45, 1.26 | 4.3, 4.7, 4.2 | 0.8 |
| Bundles, on a host that stole about a fifth | d357d8fa | Over 2.3, over 2.2, 1.65 | 10.8, 10.1, 11.1 | 2.0 |
| | b520d498 | 1.48, 1.74, 1.56 | 4.7, 7.0, 4.6 | 0.9 |
| Simulations, beside those | d357d8fa | 1.60, 1.41, 1.44 | 3.0, 1.7, 1.8 | 1.0 |
| | b520d498 | 1.26, 1.57, 1.53 | 1.3, 1.6, 1.2 | 0.7 |

`discarded`, which has the copies, was at most 0.7% of these short runs. Jobs that do not save gained too, in one pair of runs with 12,000 slots: 6.1 s a slot against 5.0.

**d42ec407 kept the largest machines.** It asked whether the reserve would last without the loop, so small machines used up every surplus, and the last 24 had 3,000 to 4,000 slots. The reserve is now judged with the loop in it, and they have about 1,000.

### What is left

- One run of the simulations on four overloaded cores took 2.12 longest jobs. Their late age is nearly the longest job, so a long job on a young slow machine needs 1.8 even if nothing else goes wrong.
- Eight stayers on each node are about half of the simulations' cost. Fewer would more often all be preempted before the end. A slow machine that saves can still be one of them.
- A run that gives way to its copy loses its lead. While a fleet shrinks by a third between two saves, as in these runs, a late job can do so several times in a row.
- The benchmark boots a replacement in each of its processes for any waiting job, so jobs in transit boot too many. That was left as it is, and those machines leave again.
- In one overloaded run, one vanished machine of 339 kept its claims for over 24 s with a lease of 1 s, until copies took them as late. The documents allow about 17 s. That was not traced.
