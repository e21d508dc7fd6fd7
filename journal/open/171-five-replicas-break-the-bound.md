# 171. Five replicas of 64 shards break the bound of 5 s

Admission did not end this bug. On 22 cores of a nearly idle machine, its case fails after 17 s. A `wait` on two stages that needs every shard gets no answer after the fault `two-disks`.

The fault `overload` has changed which faults the seed draws, so release 0.3 does not run the same story. These are single runs of the case's first 22 s, on 14 cores each and without Python workers.

| Build | Longest stall |
|---|--:|
| This release, small thresholds | 9.4 s, a failure |
| The same, but with the admission windows at their usual sizes | 3.9 s |
| This release, usual thresholds | 1.9 s |
| Release 0.3, small thresholds, with `two-disks` as its first fault | 3.4 s |

So this early failure comes from the windows, and is new. The small windows are no excuse: they make a backlog at a light load, as a real overload would with the usual ones.
A probe's own calls pass the windows, so the next thing to trace is what restarts its rounds while other calls are held back. Whether the older stalls of [saturated loops](../five-replicas.md) remain is unknown, since the case ends before them.
