# Whether a stage has begun is a lasting fact

## The problem

An empty bag may be finished, misspelt or not yet loaded. Release 0.5 told those apart by tallies that are bounded for display, and by up to 2,048 values of each field of finished jobs. Bug 1595 turned "forgotten" into no, and 1596 turned it into yes. Go, Python and the command line each had their own rules for standing in, and the libraries' `wait` had none (1192). Noting the values cost 0.54 µs a job on every replica, and the worker loops a fifth of their rate.

## What was chosen

[The manual](../../docs/internals/stages.md) describes it: a mark for each bag and for each narrow pattern that has matched, links between stages, and one verdict at the gateway.

| Question | Options | Why |
|---|---|---|
| When is a bag marked? | When a tuple arrives, or **when one leaves** | Tuples that are there need no mark, since the probe finds them. Marking on the way out costs stored results nothing, and needs no walk over the bags that exist at the upgrade. |
| Where? | A record for each bag, or **one record of hashes for each space** | Jobs that begin with an ID would write a record each, without bound, or read the disk to count them. A full family now costs 11 ns a job, one bag 4 ns, and two bags in turn 33 ns (`BenchmarkNoteBag`, one run on a shared Xeon). |
| What bounds them? | The shard, or **the space and the types** | With a bound for the shard, one campaign would make a new space's past unknown. |
| Narrow patterns | Values of finished jobs, or **the pattern itself** | Values are what cost a fifth. The price is that a narrow pattern whose jobs a wider one took is now refused without `allow_empty`, unless a wait saw one of them. |
| Wide bags | Tell the home, or **ask all shards once the bag has shrunk** | That needs no new message, and only a verdict that finds no mark pays. |
| Where is a link? | One shard for the space, or **each home of the stage's bags** | A wait then needs no shard but its own. The price is that a worker with `after` starts only once all those homes have answered. |
| Who writes one? | Any wait, or **only workers** | A wait's list need not be a dependency, and a link lasts. |
| A linked stage that never begins | Fail, or **wait out its 30 s and go on** | One misspelt `--after` would otherwise fail every later wait until the space is emptied. The worker that named it reports it. |
| What is an open job? | Claimed bags, or **any tuple that is not parked** | In bug 1192 no job had been claimed yet, and such a job looks like any other tuple. |
| Old spaces | A flag in the catalog for every space from before version 6, or **a flag only where a shard may have lost a tally** | The first would make every early `wait` of a 0.5 command fail at once in an upgraded space. |

Only the chosen options were built. The others were argued.

## What remains

- Release 0.5 left no trace of a removal from a bag whose name has over 512 bytes, or of a tally that was pushed out of a table which has since shrunk below half. If no job of such a bag was claimed, it counts as never having had one. That can fail a wait, but cannot end one early.
- The `wait` command of 0.5 goes by the bag where the cluster cannot tell about a narrow pattern. That is now so for every value that no pattern has named, so it accepts more misspelt values than it did with its own servers.

## Wrong guesses

The first verdict refused as soon as it found open jobs beside a stage without a mark. Those may be the stage's own first jobs, so it now probes once more. The bounds first followed the small thresholds of tests, in which replicas may differ, so they are constants.
