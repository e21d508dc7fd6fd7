# Showing the bill

## The problem

[The fleets' figures](fleet-dashboard.md) were sums in each node's memory, and the page made a share of them while it was open. They went with a restart, knew no saves, and had two causes. Users need the whole campaign's lost share, to within a point, and what to do about it. [The design](../../docs/internals/bill.md) replaces those figures.

## How time gets to the disk once

None of the rejected designs was built.

| Option | Verdict |
|---|---|
| Reports carry changes, and each gateway logs its running sum | A report whose answer is lost is dropped or counted twice. One may turn four hours from open to useful. A worker that was taken for dead cannot take that back. |
| Each report is a logged request, which runs once | Exact, but a command and a recorded outcome for each report, and a death still cannot be taken back. |
| The shards add up the lengths of claims | They cannot see idle slots, and every job would pay. |
| **Reports carry totals, and a shard keeps each loop's latest** | Chosen. Order and repeats do not matter, so there is no protocol to model. It costs a record for each loop, for a day. |

It has no Spin model, and no workload in the fault check. `TestBills` of the simulation posts late and repeated accounts while nodes fail.

## The gap to the benchmark

Each run had three nodes, of which `--kill-leader` killed one, and 60 s of work a slot. Nodes and workers shared four cores of a machine with a load average near 40. The fleets are far smaller than the target's, and the end weighs far more.

| Campaign | Further flags of `bench fleet --campaign` |
|---|---|
| Simulations | `--compress 480 --slots 2000 --machine-slots 8,16 --state-bytes 50000` |
| Bundles | `--compress 240 --slots 4000 --machine-slots 8,16` |
| Steered | `--compress 60 --slots 1000 --machine-slots 4,8 --steps 2` |
| Docking | `--compress 10 --slots 10000 --machine-slots 16,64 --lifetime 2m --boot 5s --replace-after 3s` |
| Many workers | Docking with `--slots 24000 --machine-slots 4,8 --lifetime 4m --boot 10s --replace-after 10s --longest-job 20s`. No machine was taken in so short a run. |

These are all the runs. The build changed between them, as the last column says.

| Campaign | Benchmark, % | Reported, % | Gap | Why |
|---|--:|--:|--:|---|
| Simulations | 21.81 | 25.22 | **+3.41** | Every wait for a save counted as saving, though the benchmark's jobs work on meanwhile. Go's library now looks whether the wait is on the handler's own stack. |
| | 25.10 | 25.90 | +0.80 | It overstates `machines` by over a point, probably for saves that were stored but not confirmed before a death. A save took minutes of the campaign's time. |
| | 30.27 | 31.46 | **+1.19** | The last build, with an upgrade test on the same cores. Fetching states took twice as long, and `machines` was over two points too high. It is not fixed. |
| Bundles | 13.94 | 13.16 | −0.77 | Slow machines die before they have finished 32 jobs. |
| Steered | 4.37 | 3.63 | −0.74 | All jobs overslept, by 0.66 points. The bill cannot see what slows every machine alike. |
| | 6.63 | 5.12 | **−1.51** | A build and another benchmark shared the cores, and the oversleeping was 1.38 points. |
| | 5.14 | 4.60 | −0.54 | It was 0.48 points. |
| Docking | 11.20 | 11.38 | +0.18 | |
| Many workers | 21.80 | 20.20 | **−1.60** | As 4,000 workers left, last reports did not get through in 0.2 s, and their idle time was guessed to be as useful as their lives. They now get a second, and the guess goes by the last report's busy slots. |
| | 21.09 | 20.58 | −0.50 | |

The paid times agreed within 0.4%, except in the first run of many workers. The line between `idle` and `end` is rougher, since a worker decides it for each report: that campaign's last run had 15.2 points of `end` where the benchmark had 19.7.

## The cost

A loop of one slot with an endless job was on each connection, and the builds before and after ran side by side.

| Least period for each loop of a node | Loops | Servers' cores before | After | MB/s written before | After |
|---|--:|--:|--:|--:|--:|
| 2 ms | 9,000 | 0.50 | 0.85 | 0.17 | 0.89 |
| **10 ms** | 6,000 | 0.58 | 0.56 | 0.45 | 0.68 |

A second pair with 2 ms was starved by a build, and never got all its slots busy. The new build's were idle for 65% of the time, and the old one's for 28%. The cost follows the loops and not their slots, so a million slots on machines of 64 should cost no more. That was not run.
A job now pays three short locks, a reading of the clock and a logarithm, in place of two atomic stores. That was not measured.

## What is left

A slow machine with jobs of hours looks healthy, since a state is opaque. If 1% of the machines run at a fifth of the speed, the bill is 0.8 points too low.

Where saves took minutes to be confirmed, it was too high. [A save now counts once it is sent](../speed/whole-bill.md#what-was-avoidable).

## The time left

Lengths and ages now include the run time in a job's save, and each bag has a histogram of that for its waiting jobs. Before, a resumed job of four hours counted as a short one when it finished, and as a whole one while it waited.
