# The final check

Two commits were checked independently of their authors, on one shared 32-core machine. No run was repeated.
**b621a95 failed twice:** review found that it can lose committed data, and its five-replica run broke the 5 s bound.
It was reverted, so the product is again that of ef3ea7e. The last section has the runs that ended after this was written.

## Commands

```sh
faultcheck --nodes 5 --replicas 5 --python PYTHON --duration 10m                                      # five replicas
faultcheck --nodes 3 --deep 200000 --python PYTHON --duration 10m                                     # on disk
faultcheck --open-takers 4000 --ops 10000 --workloads bags --faults failovers,thaw-alone --duration 5m  # hard case
faultcheck plant
go test -count=1 -v -parallel 4 ./internal/faultcheck/scenarios
go test ./internal/sim -run 'TestSimulation$' -seeds 25 -first N                                      # N = 1, 26, 51, ...
```

## Results

| Commit | Run | Seed | Faults | Requests | Jobs | Histories | Longest stall | Result |
|---|---|---:|---:|---:|---:|---:|---:|---|
| ef3ea7e | Five replicas | 255418672 | 146 | 2,622,262 | 530,875 | 8,344 | 1.9 s | passed |
| ef3ea7e | On disk | 4020551666 | 114 | 2,270,388 | 470,809 | 6,882 | 3.4 s | passed |
| ef3ea7e | Hard case | 2688067844 | 63 | 1,280,576 | | | 1.7 s | passed |
| b621a95 | Five replicas | 2162977410 | 5 | 61,984 | 11,340 | 111 | 5.4 s | **failed** after 23 s |
| b621a95 | On disk | 2780405289 | 20 | | | | | unfinished; nothing broken in 2 minutes |
| b621a95 | Hard case | 884156540 | 23 | | | | | unfinished; nothing broken in 2 minutes |

| | ef3ea7e | b621a95 |
|---|---|---|
| Scenarios | 27 of 27 passed | 27 of 27 passed |
| Simulation from seed 1 | 6,975 seeds passed and none failed; unfinished | 875 passed and none failed; unfinished |
| Seed 30179 | failed just before, on 0da1d6c: see [vouching](vouching.md) | passed |
| Planted bugs | the first 10 of 13 caught; unfinished | not repeated |

## b621a95 can lose committed data

A replica in doubt adopts a newer committed membership from a learner, and so stops waiting for the old voters. But it leaves
that learner's log out of its floor. Before, whoever told it of a membership also raised its floor to that entry.

A scripted test in `internal/consensus` shows it. A group has voters A, B and C, and a learner. B falls behind. A, the leader, commits five
commands with C, and then C's removal. C stops, and A is restored from an older backup. The learner tells A that only A and B vote,
B answers, and B is elected with one of the six committed commands. The test passes with ef3ea7e's `vouch.go`. It needs a voter's
removal while the group has a learner; whether a whole cluster reaches this exact case was not tested.

With the `onlyLearns` exception taken out, so that every answer counts towards the floor, that test, the rest of the package and seed 30179 pass.
That can only raise a floor, but a learner's uncommitted entries might then set one that no voter reaches.

## The stall on b621a95

`slow-links` began 3 s after a node had come back with an empty folder. Open `inp`s that began in the next second waited up to 5.4 s, and
many of them ended in the same 3 ms, before the links were mended. The final audit found no wrong answer. It looks like bug 4 of
[the fault check](fault-check.md), but the cause is not established. The runs shared 22 cores with the end of ef3ea7e's, and the load average
rose from 30 to 88 meanwhile. The probes' common end suggests one cause rather than general slowness.

## Where the checks were relaxed

| Relaxation | As strict as [the promise](../docs/guarantees.md)? |
|---|---|
| An out over several shards may end as unknown | Yes. It is allowed only for an out of many tuples, and only if the error says "nearly full". |
| No power cuts while a lost disk is replaced | For three replicas, yes: that wait is a stated exception. With five, a rebooted replica has enough peers to vouch for it, and the check skips that case too. |
| The queue for a hot tuple is owed only progress | Not quite. Any answer restarts the bound for the whole queue, so one starved request shows only once the load stops. It also covers adds to the 16 counters that are never taken, which always have a match. |
| 17 pings a minute instead of 11 | Yes. It is 60 s over the new period of 3.5 s, with the same tolerance of one. No promise depends on fewer pings. |

The guarantees also speak of a minority of disks being rolled back, which is two of five. Vouching covers one at a time, and so does the check.

## Afterwards

- On ef3ea7e, all 10,000 simulation seeds passed and all 13 planted bugs were caught. The same product code passed 9.5 minutes on
  [separate machines](rehearsal.md).
- On b621a95 the hard case passed, and **the on-disk run failed** (seed 2780405289). While a node was being added and another drained, all lost power.
  177 requests then waited over 5 s, although jobs went on. No answer was wrong. Whether b621a95's asking of learners caused it is not known, so it
  may be in ef3ea7e too.
- The short form failed once on b621a95 (seed 227078280), on two cores shared with all these runs: open probes waited 6 s after a one-way cut.
  The campaign was down to 13 of its 100 jobs a second before that cut, so starvation is likely, but that was not shown.
- The guarantees now promise one rolled-back disk at a time, and state the two stalls.
- The two failed long runs' seeds were tried once each on the reverted code, on a quiet machine, and passed. A seed does not fix the timing of real
  processes, and the faults came in another order, so this clears nothing.
- With `make test` held to two cores, the scenario in which 6,000 clients return timed out. The Makefile had counted all the machine's cores and ran
  eight packages at once. It now counts the cores that it may use. The test is unchanged, and passed in 17 s with its package alone on those two cores.
- The three stalls are taken up in [Three stalls over five seconds](long-stalls.md).
