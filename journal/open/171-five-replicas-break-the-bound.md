# 171. Five replicas of 64 shards break the bound of 5 s

Its case needs an idle machine, and has not run on one since the changes below. Before them it failed there after 17 s, when a `wait` on two stages got no answer.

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

**A second run of that last row, on a later build, stalled for 11.4 s:** a `top` and an `rdp` by a range. No `wait` was late. It was not traced.
Such searches of cold blocks [have stalled before](../five-replicas.md#causes-in-the-product), and tops that pass the windows may now crowd a leader's searches more.

The older stalls of [saturated loops](../five-replicas.md) came after three minutes and more, when one node led most shards. Windows of 16 calls also allow only 16 calls for each commit there.
