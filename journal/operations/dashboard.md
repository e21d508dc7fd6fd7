# The dashboard keeps notation on the server and rates in the page

## Who parses a pattern and prints a tuple

The HTTP API takes and gives JSON, but people type `("job", ?int)`. `JSON.parse` also rounds ints past 2^53 and turns `1.0`
into `1`, which is the very difference that the page must show.

| Option | Verdict |
|---|---|
| A parser and printer in JavaScript | Not built: a second copy of `internal/protocol/notation`, with its escapes and float rules. |
| A text form for every HTTP operation | Not built: it widens the public API for one caller. |
| `GET /dashboard/preview`, which parses, calls `count`, `scan` and `parked` in process with the caller's token, and returns text | Chosen. No field is ever a JavaScript number, the API still checks the rights, and the box has no way to take a tuple. |

The check for a pattern of the wrong types was in the command line. It moved to `internal/protocol/mismatch`, and `/v1/bags` now carries
its advice. It compared every blocked pattern with every bag; since pages poll it, it now looks bags up by their first field.

## Rates

Nodes keep no history, so the page subtracts successive counters. Three things make a plain difference wrong, and each has a case
in `TestRatesAndTimeLeft`: a shard that does not answer lowers the sums, a new leader counts writes from 0, and an emptied space
starts again. The cost is that a chart is empty when the page opens.

## Cost of a refresh

Three nodes, about 128 workers on a keyed space and the browser shared four cores of a busy machine. Timed with curl:

| Shards | `/v1/bags` (3 calls) | `/v1/status` (1 call) |
|---|---|---|
| 64 | 5 to 9 ms | 2 ms, 9 KB |
| 1,024 | 39 to 46 ms | 6 ms, 143 KB |
| 64, with 256 workers | 13 to 15 ms | 5 ms, 9 KB |

## What looking at it changed

With 17 px squares, the default 64 shards on three nodes left one square alone on a second line, so they are 16 px. Waiting and
parked matches in one column pushed the errors off the screen, so they stand side by side. The first warning colour was a muddy
beige. On a phone, the state badge cut the campaign's pattern short, so it wraps below.

## Broken campaigns looked finished

A trial in a browser showed a green "finished, 100%" after a killed load, a `cancel`, and a second load with other types.

| Problem | Options | Chosen |
|---|---|---|
| Unfinished loads | Scan each space's markers on every refresh, or let leaders report them with their bags | The second. The first is a request for each space, and waits for shards that are down. |
| Cancelled jobs | Count takes only in bags that have had a claim, or in all | In all, since a keyed campaign has shards that no claim has reached. The count is replicated from cluster version 2. When its table is full, bags with no finished job lose theirs. |
| 3,000 keyed jobs shown as 747 | Report more rows of every kind, or only more keyed ones | Only keyed bags are split over shards, so only they get wrong sums. Tuples with distinct first fields would fill any larger limit on every shard. |
| A second batch starts at 80% | Keep batches on the shards, or in the page | In the page. No shard knows when a keyed bag was empty everywhere. A reload shows the share of all batches. |

## Failing and hung campaigns looked healthy

The same trial showed a green "running" after 2,240 failed tries, and with every worker hung.

| Problem | Options | Chosen |
|---|---|---|
| Failed tries | A replicated count, or one that only the leader keeps | The leader's, with one error for each of 32 bags. It changes no format and costs a finish nothing. A new leader starts from 0. |
| Hung workers | The age of the oldest claim, or the time since the page saw a finish | The second. One old claim is normal, and the page already has the history. A page that has just opened needs 30 s. |
| "2 d 17 h" for 4 h of work | A shorter window, or ending it where nothing was claimed | The second. A shorter window makes slow jobs' rates jump. |
| 12 waiters shown as 1 | Have every gateway report its count to a shard, or add only the answering gateway's own | The second, marked "or more". The first is a new command, sent each time a count changes, for a figure that only people read. |

The screenshot showed what no test had: four blocked reads counted as one, since equal reads share a call, and a second group of
parked jobs hidden below the first's list.
