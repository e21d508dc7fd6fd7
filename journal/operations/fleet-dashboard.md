# Showing a fleet's slots and lost time

[The bill](showing-the-bill.md) has since replaced the lost time and the pace of reports.

## The problem

The target is in paid time, and nothing showed that. A node sees claims, but not how many slots a worker has, nor whether a claimed job is running, unstarted or waiting for its finish.

## The design

A loop samples its slots once a second (`loop/slot_reports.go`), so a job pays two atomic stores. It sends the means in the body of a ping. Its gateway keeps running sums for each pattern (`gateway/fleets.go`), and a list of bags that asks for them
surveys the gateways. Nothing is logged or stored. A report also has the age of the running jobs, which counts as wasted if the connection ends without a last report.

Reports as tuples were not built: they would be logged, and a dead worker's would need cleaning up.

## Cost

One node had 15,800 idle loops, each on its own connection. They shared three cores of a busy machine. Each figure is one run.

| Reports | The node's cores in use |
|---|--:|
| None | 0.138, 0.137 |
| Every 10 s, built first | 0.244 |
| Every 10 s if 5% of the slots have changed, and otherwise every minute | 0.160 |

A fleet whose figures always change costs the second row. `/v1/bags?fleets=true` took 5 to 8 ms and 352 bytes, and 3 to 11 ms with no reports. The cost at full load has not been measured.

## What failed

The loop first waited for its reporter before it stopped that, so no campaign ended. The counters were first named `_total_total`, which only a real Prometheus showed, since the test looks for prefixes.

## Left

The plots begin when the page is opened. A job's length is from claim to finish, so it includes the signal grace.
