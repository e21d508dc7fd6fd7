# 171. Five replicas of 64 shards break the bound of 5 s

Its case needs an idle machine. At first it failed there after 17 s, when a `wait` on two stages got no answer.
With all the changes below, at 8d5eab39, its one run failed after 183 s: a `top` of a capped wide bag had been owed for 11 s, and 425 answers were owed. That was not traced.

## The early failure

It came from the admission windows, which the case keeps at 2 to 16 calls. They were not widened. A trace of every call that was held for long found three causes.

| Cause | Fix |
|---|---|
| A collector's take was charged for all that it asked for, which is up to 1,025 calls. Collectors ask again and again, so plain calls stayed at their floor of two. | It costs one. Its leader paces large takes by what they find. |
| A count, top or page had its turn at the gateway, and then waited for another at each of 64 shards. The library's `wait` ends with a count of each stage. | They pass the windows, as probes do. |
| A `wait` made three probes in a row: for loads, for work, and for loads again. With its counts that was eight round trips, and an HTTP caller starts again after 2 s. | One probe looks for both. |

These are single runs of the case's first four faults on six cores of a busy machine, with `--duration 25s --max-stall 60s --jobs 200 --ops 500`. Each row adds to the one before. The cores were full, so only large differences count.

| Build | Longest stall, s | What stalled | Longest time held, s |
|---|--:|---|--:|
| Before | 8.1 | Outs and waits | 11.8 |
| Collectors cost one | 7.7, and 11.3 in another run | Waits, and a probe | 6.8 and 5.3 |
| Counts pass | 7.5 | Waits over HTTP | 3.6 |
| One probe for a wait | 6.5 | Open tops | 3.0 |
| Tops and pages pass | 3.2 | | 4.4 |

**A wrong guess** was that probes kept starting again. Few took even a second. The waits' time went into their counts.

The tests are `TestACollectorThatAsksForMuchLeavesTheWindowToOthers` and `TestReadsThatHadATurnAtTheirGatewayWaitForNoOther` in `link`, and `gateway.TestAWaitLooksForItsStagesAndTheirLoadsInOneProbe`.

## What remains

**A second run of that last row, on a later build, stalled for 11.4 s:** a `top` and an `rdp` by a range. No `wait` was late. The short form had the same stall, whose cause is in the last table here.

The older stalls of [saturated loops](../five-replicas.md) came after three minutes and more, when one node led most shards.

## The short form failed in the same way

`TestShortForm` failed once with three replicas (seed 2047906214), in its cluster with small thresholds. In `hasty-operators`, syncs take 30 ms. Two nodes were still counted as slow and two were being drained, so few led shards or had clients.
Plain `out`s then waited up to 8.8 s, while finishes and probes took 0.3 s. Endings fill most of a window of 16, which leaves plain calls their floor of two for each commit. So a slow sync did cost throughput once the largest window bound.

To repeat it, run eight such clusters at once with the faults `kill`, `late-retries`, `delay`, `backups` and `hasty-operators`.

| Build | Runs over 5 s | Longest stall, s |
|---|--:|--:|
| 3ec6cbbd, before wide bags | 2 of 8 | 12.6 |
| 6b14ebf5 | 1 of 8 | 7.4 |
| The largest window follows the last round's delay (ten at once, with tracing) | 5 of 10 | 8.3 |
| The same, but a quick round does not cut it back ([patch](171-largest-window-follows-the-delay.patch), with its tracing) | 1 of 8 | 5.9 |

Neither was a fix, since both still capped the rate. Traces of the windows and of each round of a search then found four causes.

| Cause | Fix |
|---|---|
| The largest window capped the calls for each commit. | There is no largest window. Past the old one, a window grows while the delay stays under twice what it was there. A new leader gets only the window that its own node has earned. |
| Probes, counts and deliveries made a node seem busy with calls, though no window holds them back. | A leader blames its turns only on calls that had room in a window. |
| A cancel waited behind new calls for longer than the second that its caller waits, so a claim ended as `outcome_unknown`. | It goes with the endings. |
| A piece of a search by a range was charged for its whole block. A block larger than the piece's room stopped every piece, so the search narrowed to one tuple for each turn: 7,567 waits for 8,000 tuples. | It is charged for the part that it sifts. |

These runs had the same faults, two clusters at a time on five cores of a busy machine. The first three fixes were not measured apart.

| Build | Runs that failed | Longest stalls, s | What was late |
|---|--:|--:|---|
| Before | 1 of 2 | 3.2 and 5.0 | Plain calls, and the cancel |
| The three fixes of windows | 4 of 6, two of them with heavy tracing | 3.7 to over 9 | Only searches by a range |
| And the fix of sifting | 0 of 8 | 1.0 to 2.3 | |

The tests are `TestASlowSyncDoesNotCapTheRate`, `TestAWindowStopsGrowingOnceThatOnlyAddsDelay` and `TestACancelGoesBeforeNewCalls` in `link`, and `store.TestBlocksThatAreLargerThanAPieceAreSiftedInFewRounds`.
