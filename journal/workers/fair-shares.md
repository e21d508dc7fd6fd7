# Fair shares

## The problem

Behind one group's 2,000 jobs, the other's first result came at 10.3 s of 10.6.

## The design

A worker runs its usual loop once for each space, and `client/shares` says which loop may use each slot. So working ahead, health and the end of a campaign needed no second form,
and a worker of one space runs none of this. The other options were reasoned through, and not built.

| Option | Verdict |
|---|---|
| Claim first, and then wait for a slot | A job could wait for an hour behind another space's, while other workers are free. |
| Hold a slot while the claim blocks | An empty space would keep its part idle. |
| Cancel the claim, and watch the bag with `rd` | One job would wake every worker, a paused bag would look full, and a silent worker's jobs would not be wanted back. |
| Hold the slot for 25 ms, then lend it and leave the claim open | Chosen. A job that comes later gets one of the next slots, or goes back at once if none has been free for a second. |

A space whose claims take longer than that would starve behind long jobs. So its patience grows to twice the time of a claim whose job had to go back.

Counting running jobs alone is wrong with few slots: one slot would alternate, whatever the jobs' lengths. Counting past time alone gives every slot to one space in turn.
So a slot goes to the space whose time would be least four job lengths from now.

Gateways already held back calls in deficit round robin between spaces. A space's credit in each round is now its share.
The classes still come first, so one space's finishes go before another's loads. Scans and counts take turns by client, and ignore shares.

## Figures

One Go worker on three local nodes. The first space is running when the second gets its jobs. Lengths are even between half and one and a half times the mean. Each row is one run of 4 s.

| Slots | Jobs | Shares | Slot time | The second has half the slots after |
|--:|---|---|---|---|
| 64 | 100 ms, and none | 1 : 1 | 100% and 0% | |
| 64 | 100 ms | 1 : 1 | 49.8% and 50.2% | 57 ms |
| 64 | 1 s | 1 : 1 | 47.7% and 52.3% | 685 ms |
| 4 | 3 s | 1 : 1 | 50.0% and 50.0% | 1.4 s |
| 64 | 200 ms and 20 ms | 1 : 3 | 24.0% and 76.0% | 107 ms |
| 1 | 50 ms and 10 ms | 1 : 1 | 50.5% and 47.5% | 23 ms |
| 8 | 2 ms | 1 : 1 | 49.6% and 49.7%, against 99.1% for one space | 3 ms |

## Batches

A batch takes the turn of one job, and has jobs of one space (`loop/batch_sharing.go`). The question was when it gets its slot. Only the last option was kept.

| Option | Verdict |
|---|---|
| Once it is full, or has waited long enough | Its slot would be lent after 25 ms. Behind another space's long batches, it would go back every time. Not built. |
| With its first job, and it waits as usual | A trickle would keep half of one GPU idle beside a full bag. Not built. |
| The same, but it does not wait if another space wants a slot just then | Built first. A space that got jobs a moment later sat out the whole wait. |
| It waits until another space wants a slot | Chosen. It still takes all the jobs that are in the bag. |

These are single runs with batches of 100 and equal shares. Every batch was full, but for the one of three jobs.

| Slots | Batches take | Slot time |
|--:|---|---|
| 1 | 50 ms | 48.5% and 48.2% |
| 1 | 100 ms and 20 ms | 49.2% and 46.0% |
| 8 | 200 ms and 50 ms | 49.5% and 48.1% |
| 1 | 1.5 s | 47.3% and 52.6% |
| 4 | 1.5 s | 49.9% and 49.9% |
| 1 | 50 ms, and the first space has three jobs | 1.6% and 94.1% |

## Left

- The servers' shares have a test of the queue, and have not been measured on an overloaded cluster.
- A job that was lost too often runs apart only from its own space's jobs.
