# Measuring a fleet's lost time

## Problem

The target is a share of paid slot time, on a million slots with preemption and cut links. `bench campaign` has workers of one slot in one process, and sees only the gaps between two jobs.
It misses a slot that never gets a job, and a run whose result is thrown away. The new benchmark had to fit one machine, need no root, and measure release 0.3 by the same rule.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is a machine? | One `Work` on one connection, with about 260 to a process. A million slots took 20 GB in 62 processes. | A process each: 16,000 Go runtimes. One process for all: its garbage collection would stall the whole fleet. |
| How does a machine fall silent? | Its sockets set `IP_MINTTL` to 255, so the kernel drops what reaches them, and the benchmark holds back its writes and its hang-up. | Holding bytes back alone, or a proxy: the kernel goes on acknowledging, so nodes take the machine for a busy one, and keep its claims. Closing the socket tells them 10 s too soon. A firewall needs root, and so does a socket filter on some kernels. |
| Which run counted? | The one that the library confirmed. If none was, the collected results decide. All runs of a job have one length, so the choice among them changes no total. | The library's word alone: a machine may die between a finish and its answer. A tag in the results would change the workload. |
| What of the runs at the end? | Slots start no more jobs, and the workers stop only when the last runs have a fate. | Stopping at once hides every loss among a million runs under way. Cancelling `Work` and letting handlers end would charge release 0.3 for bug 499. |
| Is a job that oversleeps idle? | No, but the time is shown as `overrun_percent`. | It would measure the load generator. |
| Does a notice lose the running jobs? | They were under way when the machine went, so they are shown apart, as `stopped_percent`. With `--grace`, the slots that wait for the last job are idle. | |
| How is release 0.3 measured? | The same source is built into its tree. | A second driver would be a second rule. Today's library on old servers would miss most of the difference. |

Release 0.3 stops every loop of a process for one suspect, which would have multiplied bug 513 by 260. The build script changes that one line in the release's favour.

## First runs

These are single runs on three shared CPUs, with the nodes. They only show that the benchmark sees the known faults.

| Run | Release 0.3 | With bugs 499 and 513 fixed |
|---|--:|--:|
| 10,000 slots for 90 s, 30% preempted, two nodes join: lost in all, and in the last 10 s | 1.3% and 6.8% | 0.19% and 0.02% |
| 500 slots, jobs of 0.25 s at 240 ms: idle | 52% | 53% |
| The same with machines of 16 slots, and of 4 | | 32% and 1% |
| A site is cut off for a minute: its runs discarded | | 100% |
| 6,200 slots with parameters of 200 KB behind 100 Mbit/s: idle | | 90%, which is what that link allows if each job gets a copy |
