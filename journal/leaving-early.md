# Leaving early

## The problem

The end cost the simulations 1.1 to 1.5 points of [the whole bill](whole-bill.md#the-three-campaigns), and the bundles 2.2 to 2.6. Sick machines cost about one.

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

These are single runs on 32 cores, of 194403e4 and of this change with those of [storing a save once](storing-saves-once.md). They have the flags of `bench/whole-bill.sh`, but only 100 s of work instead of 180, so the end weighs nearly twice as much. Their folders were in memory, and two other fleets ran beside them. The host was busier in the earlier runs, which raises `idle` and `saving`. All were verified.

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
