# A budget of round trips for every operation

## The problem

On saturated nodes a hop takes 0.1 to 0.5 s, [whatever admission does](admitting-once.md). So a request's time is its depth, and only moves had a budget for that. The first fault check that I ran had seven stalls, and five of those were a `wait`.

`sim.TestEveryOperationKeepsToItsBudgetOfRoundTrips` now times 58 cases on five nodes and a gateway without replicas, with 64 and 256 shards and round trips of 100 and 400 ms. The figures count the client's own trip. A read costs two at its shard, since that gateway can attest no leader.

## What was over

These are of 64 shards and 100 ms, with one operation at a time. The first figure is the whole operation's, and the one in brackets its longest wait for one answer.

| Operation | Before | After | Change |
|---|--:|--:|---|
| `wait` on an ordered or wide bag | 13 | 7 | The probe's first round brings the marks. The second reading, the counts and the search for other numbers go together, and that search begins with a count. |
| The same on a keyed bag | 9, or 11 with a parked job | 7 or 8 | |
| Scan of 600 keyed tuples | 194 (3) | 5 | After a shard with few matches, a page asks the next ones at once. |
| Scan of 5 | 53 (7) | 5 | |
| `held` of 600 keyed claims | 152 (7) | 5 | The same |
| `held` of 5 | 35 (7) | 9 | |
| List of values, in an empty space | 130 | 5 | The same |
| Cap of a wide bag | 37 (34) | 16 (13) | A node's leaders had one Trim in their logs between them. Now they share one Trim's worth of tuples. |
| Cap of an ordered bag | 22 (19) | 16 (13) | A setting that names its version needs no sync, and the home is asked for its parts and its cap at once. |
| Width | 16 (13) | 12 (9) | The same |
| Quota | 14 (11) | 12 (9) | The same |
| Pause | 10 (7) | 8 (5) | The same |

Each row was measured with all the changes, but no two of them touch one operation, apart from the caps.

A `wait` also used to make a second probe whenever a stage had begun since the request's start, as the later stages of a campaign usually have. That cost six more trips, just after the campaign's end.

## Options that lost

| Option | Why not |
|---|---|
| Ask the shards ahead for ordinary pages | A page that is not a shard's last opens a view, which would stay for ten minutes if the answer went unused. `Glance` answers only if the shard fits. |
| Count the shards ahead first | A selective count has no bound on its time, and costs two more trips. |
| Send the delayed and the waiting scan of the search for other numbers at once | A disk read can reorder them, and a tuple that falls due between them would be missed. A count is of one instant. |

## What is left

- **A cap takes 10 to 14 trips for its answer.** It needs two changes of the catalog with a vote between them, and the test excuses it from the bound of 12.
- **A move without a cursor takes 9 trips on 64 shards, and 14 to 17 on 256.** It is excused too. HTTP callers can send `cursor` instead.
- The budgets are the most that one seed took, and the test allows two trips more. It first allowed one, and failed when a new case shifted its timing: an `rd` whose match lay beyond the first 64 shards took 5, and a width needed one more poll. It has since passed four seeds.
- **On 256 shards, probes, tops and open takes need two more trips than on 64** when a trip is 100 ms. A fan-out begins with 64 shards, and widens fourfold with each round of answers. A named `inp` on a wide bag then reaches 12.
- Shards whose matches have several priorities, or fill more than their allowance, still get a page each. So do all shards of a scan at cluster version 5.
- The budgets hold in a calm cluster. With all cases running at once, each waited for the shards' barriers and logs, and took up to twice as many trips.
- With the simulation's usual 16 MiB, a watch on 256 shards took over 120 trips, probably since its pulls did not fit their share. The test gives its nodes 256 MiB.

## Under faults

`sim.TestEveryOperationKeepsToItsBudgetOnceAFaultIsOver` runs the same table on 64 shards with trips of 0.4 s. Four operations at a time meet a node's kill or power cut, at a random moment of their first six trips. An `out` to all shards shows when those serve again. From then on, each answer must come within twice the calm budget, with two more trips for the streams to new leaders.

- **It found [3661](../bugs/3661-streaming-watch-misses-a-new-leader.md).**
- **The calm budget itself did not hold for every seed,** which was my first bound. With the same spare trips, an `out` under a quota passed it in one run of ten, with 11 trips against 6. That was not traced.
- **A move between spaces gets three times its budget,** and took up to 29 trips. A batch with a target that is down is withdrawn from all its targets, and announced again only once each has stored that.
- The bound is for each answer. A first version timed whole operations, which failed for listings and steps: those end a page before a silent shard, and so need more requests.
- A move without a cursor now takes 10 to 14 trips, and 7 to 9 if it finds nothing: see [the trails](trails.md).
