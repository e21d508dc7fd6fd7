# The long fault checks of 0.6

**No unchanged long check has passed, and none lasted five minutes.** All 13 broke the bound of 5 s, so bug 171 stays open. None found a loss or a wrong answer. The machine's other cores were full throughout, and its disk was shared.

## Why an HTTP request started over

An HTTP request is a library's request with a name, so there was no second path to delete. The difference is the time-out. The check's HTTP caller gives each node 2 s, and at that time the node cancelled the request. So a search for "none" that needed longer was thrown away, and the next node began it again.

Now a named `inp`, `move`, `requeue` or `cancel` runs on for up to 5 s after its cancel, unless a shard that it needs is silent (`gateway/kernel/runon.go`). It logs its outcome, and a later try finds that. To the shards this is only a cancel that arrives late, so no protocol changed. It replaced a grace that only shipments had. The cost is that such a try may end with `outcome_unknown` where it had `timeout`.

These are from the simulation, with 64 shards, round trips of 0.4 s, and tries of 1.5 s on one node after another (`sim.TestShortTriesOfANamedRequestEndSoonAfterOneLongTryWould`).

| Request | One long try, s | Short tries before, s | After, s |
|---|--:|--:|--:|
| An `inp` or a move to a priority, which finds nothing | 2.8 | None by 7.7 | 3.5 |
| The same, which finds one | 3.6 | 6.9 to 7.4 | The same |
| A move to a space, which finds nothing | 3.6 | None by 7.7 | 7.4 |
| The same, which finds one | 6.0 | None by 9.7 | 8.9 |

On real nodes, a run with `--max-stall 60s` stalled in 41 of its 500 seconds, at 29% stolen. HTTP requests were the oldest in 29 of those, and moves in 17. [The earlier run](../requests/oldest-first.md) stalled in 485 of 1,830, but at 40% stolen, so the two do not measure the gain.

**What is left:**

- A read has no name and logs nothing, so an HTTP `top`, `count`, `rdp` or `wait` still starts over.
- A move to a space without a cursor takes 17 round trips, or six to ten times as long as an `out`. Each retry also looks up the target, reads the name's record, and asks for the outcome or about arrivals. That alone can fill a try.
- A cached ID of the target would spare the look-up. But a stale one could record `no_space` under the name for good, so I left it.

## The rule that clients stay 15 s with a busy node

It applies only while the node hears all the peers that it watches. `cluster.TestANodeThatIsCutOffSoonStopsThinkingItsPeersOnlyBusy` tries six faults with every node busy.

- **It found a gap.** A node that heard its peers, but that none of them heard, kept its clients for over a second. It now heeds their word that they miss it, and the excuse ends within 0.3 s in all six.
- If bytes still arrive but messages do not, the excuse lasts up to 2.6 s, where an idle node moves its clients after 1.5 s.
- **By reading only:** in a large cluster, a split that leaves a busy node with all its own partners would keep its clients for the whole 15 s.

## Every long run

All had default settings, `--duration 30m`, eight cores and a fresh seed. A run ends 15 s after its first breach, so later stalls are not known.

| Build | Replicas | Seed | Stolen, % | First breach, s | What was late | Last fault | Longest stall, s |
|---|--:|--:|--:|--:|---|---|--:|
| d357d8fa | 3 | 816370609 | 55 | 49 | A library's move to a space | None | 5.1 |
| 1599838f | 3 | 1040641148 | 30 | 79 | An HTTP move to a space | `grow-and-shrink` | 6.4 |
| 1599838f | 3 | 4235401524 | 26 | 245 | The same | `vary-replicas` | 6.8 |
| b520d498 | 3 | 1228222074 | 10 | 183 | The same | `grow-and-shrink` | 7.3 |
| b520d498 | 3 | 3334649946 | 12 | 54 | A library's scan | `replace` | 5.0 |
| b520d498 | 3 | 3136081421 | 17 | 202 | An HTTP move to a space | `overload` | 12.7 |
| b520d498 | 3 | 613765231 | 30 | 38 | An HTTP `top` | `empty-folder` | 5.3 |
| b520d498 | 5 | 2525088454 | 7 | 75 | A library's scan | `two-disks` | 8.3 |
| b520d498 | 5 | 904500055 | 10 | 38 | An HTTP move to a space | `damage` | 6.3 |
| b520d498 | 5 | 1587751998 | 11 | 46 | A library's open `inp` | `two-disks` | 12.7 |
| b520d498 | 5 | 1430071047 | 4 | 157 | An HTTP `inp` | `damaged-stores` | 8.0 |
| b520d498 | 5 | 574429655 | 11 | 123 | An HTTP move to a priority | `two-disks` | 7.5 |
| b520d498 | 5 | 2085754485 | 6 | 203 | A library's scan | `greedy-clients` | 6.4 |

- **Stolen time does not explain these.** Several failed with 4 to 11%. The scans and the stalls with five replicas were not traced.
- Seed 1430071047 also reported `linearizable`, for a watch that failed with "the client is closed". That came just as the check stopped itself, 15.0 s after its first breach, so I take it for the check's own shutdown.
- None had the two fixes of the short form below.
- The run with `--max-stall 60s` had d357d8fa with tracing, seed 2074618319, and 8 minutes. Its longest stall was 13.9 s. All else held, and its audit passed.

## The short form

| Build | Cores for each cluster | Stolen, % | `#00` | `#01`, with small thresholds | `#02`, with five replicas | `#03`, wide |
|---|---|---|---|---|---|---|
| a1641405, beside builds | 2 to 4 | About 35 | Passed | **Failed:** a deep `top` | **Failed:** a drop | Passed |
| With requests that run on, beside builds | 2 to 4 | About 30 | **Failed:** a move | **Failed:** a deep `rdp` | **Failed:** a move | Passed |
| About that | 4 | About 20 | | | Passed three times | |
| 7cc8a9ab | 2 | 10 to 29 | **Failed:** an HTTP `inp` | **Failed** twice: a drain, a move | **Failed:** a `top` | **Failed:** an HTTP move |
| Release 0.5, at the same time | 2 | 24 | | **Failed:** a move | | |
| 7cc8a9ab | 4 | 10 to 21 | Passed | **Failed:** an `out` | Passed | Passed |
| 7cc8a9ab | 6 | 18; 19 | | **Failed** twice: an `out` | | |
| With the fix of `top` | 6 | 19; 10; 26 | | **Failed** three times: an `inp` | | |
| And the fix of the windows' growth | 6 | 23; 16; 8 | | Passed three times, with 4.5, 3.5 and 4.6 s | | |
| With wider windows, and neither fix | 6 | 18; 9; 6 | | **Failed** three times: a `top` | | |
| With wider windows, and the fix of `top` | 8 | 22; 25; 27 | | Passed. **Failed** twice: a `wait`, a deep `top` | | |

On two cores the processors were full, and a profile had no peak. In one failure of `#02`, all writes stopped for 2.6 s while reads were quick. Another check on other cores failed in the same seconds, so that was probably the shared disk.

### A top that waited for its index's writes

An index that has no room waits for its runs to be written, and the store's writes queue behind checkpoints and snapshots. So while replicas moved, a `top` of 5,200 tuples took up to 11 s, and counts of the same bag took under 0.1 s. Traces showed no round under way, and up to 13 writes queued.

A `top` now waits for those for half as long as reading its bag would take, and then reads it (`store.TestATopWaitsForTheDiskLessLongThanReadingItsBagWouldTake`). The first `top` of a very large bag was not timed again.

### The small windows

With small thresholds, a gateway's window has 4 to 8 calls for a late stream, of which plain calls may get just one. Writes of 2 KiB count as loads, and go one in each round trip. Traces showed calls held for up to 12 s, once a round trip took 0.2 s or more. Real windows have at least 128 calls, though 32 writers of large tuples would queue in the same way.

- **Two faults kept windows from growing.** A stream that was late only now and then lost its own window each time, and with it the growth. Its node's window now takes that size, unless the node is busy. And an unused window lost at least one call in each tick, so a small one was gone in a quarter of a second. The two were not measured apart.
- On two full cores that fix had shown no gain, so I first dropped it. On six, it passed three times where the build before had failed three times. That is few runs, and `bench overload` was not run again.
- Loads still go one at a time, so the failures on an `out` of several KiB may come back. A deep `top` also still takes 4 s and more.
- [Raising the small thresholds](long-fault-checks-of-0.6-wider-windows.patch) was tried and not kept. It would change the test, and it passed only one run of six.
- **A wrong guess** was that searches starved for their budget. Their queue had 16 steps at most.

A dozen further runs with tracing, small thresholds and `--max-stall 60s` served these traces. Most shared two cores, and stalled for up to 70 s on an HTTP `top`. One of them also reported that no Python worker had finished a job.
