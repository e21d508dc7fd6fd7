# The bound of 5 s on starved processors, and the oldest request first

**The bound is still missed, and so are the targets for overload.** Two ways in which a request could wait without end are gone, and a node does less idle work. Serving the oldest request first lost.

## The machine

The check had eight cores to itself, but the virtual machine's host withheld 40 to 60% of their time in all but a few minutes. So most runs had 3 to 4 cores, on which a call took 150 to 230 ms and a write 250 to 450 ms. One build's longest stall in 40 s was 3.2, 4.0 and 5.3 s in three runs, so single runs show only large differences. Counts of calls are reliable, and times are not.

## Where the time goes

A traced build printed its calls by kind, its turns, its collections, and the calls of each slow request. These figures are from before the changes, without faults.

| The nodes' processor time | Share, % |
|---|--:|
| Collecting and allocating | 40 |
| Serving calls and reads, at leaders | 17 |
| Ticks, half of it in looking at `Supply` calls | 6 |
| Applying entries | 6 |
| Checkpoints, the log, cold reads and small files | 12 |
| The gateway | 7 |
| Go's scheduler | 6 |

The shares overlap, since the others include their allocations. In a run with faults, 43% of the nodes' time was in the kernel, mostly in waking threads and in small files.

- **The load is a closed loop that fills any processors.** Some 550 requests are open, so their mean time is that number over the rate. Reordering them cannot change the mean.
- **A thread waited for a core 2.5 times as long as it ran,** and the check's own proxies six times. So a turn of a few milliseconds' work took 35 to 70 ms, and a call waits for three to five turns.
- **A node of 128 MiB has a live heap of 30 to 60 MB, and under 16 MB of room.** It collected three or four times a second, and was marking for 47% of the time.
- 1,700 requests a second made 30,000 calls. Of those, 62% were watches, and two thirds of the watches were withdrawn unanswered. No call was held back by a window.

## The breaches

| What was late | Where its time went | Now |
|---|---|---|
| `top` and `rdp` by a range in the deep bag | Not traced. They wait for the disk many times in a row. | The new indexes. No breach since with default thresholds, but the case of 171 failed on one. |
| Writes just under a quota, 12 s | A handover of room was refused for as long as the catalog kept changing, here during a drain. That needs no shortage of processors. | [Fixed](../bugs/2620-quota-handover-chases-the-catalog.md). Moves and groups under a quota still took up to 6.6 s. |
| An HTTP `move`, up to 12 s | Its retry found its own tuples set aside, logged a miss, and so undid the first try. | [Fixed](../bugs/2621-repeated-move-undoes-its-shipment.md). It still breaks the bound in other ways. |
| An HTTP `wait`, up to 11 s | Three rounds over all shards did not fit a try of 2 s, and a try keeps nothing of the last. | Two rounds, unless a stage is linked. **Still open:** up to 13 s in the long run. |
| An HTTP `move` or `inp` that finds nothing, and an HTTP `top` or `count` | The same. A `move` also spends up to 1.5 s of each try on looking up its target. | **Open** |
| Dropping or emptying a space | Two reads of the catalog, two of its entries and a write to every shard | One read fewer. **Still open.** |
| Anything, just after a storm | The node that stayed up leads most shards for 3 to 5 s, with turns of 200 to 280 ms, while others are idle. | **Open** |

## What was changed

| Change | Gain alone |
|---|---|
| An open `rdp` first asks the shard that last had its match. That head start, and a pool's asks, count as late by the usual delay and not after a fixed 100 ms. | Watches fell from 18,700 to 9,600 a second, and all calls from 30,000 to 21,000. **The time for each request did not measurably fall.** A poll whose match has gone takes one more round trip. |
| A `Supply` call without jobs sleeps until a match comes. | From 2.9% of the nodes' time to 0.9% |
| Tables are written through reused buffers. | Those were 6% of all allocation. Not measured afterwards. |
| A catalog that keeps changing is saved once a second. | Its saves were 1 to 3% of the time. Not measured afterwards. |
| Round two of a wait says that a shard has no links, so the marks are not read again. | One round of three. `models/verdict.pml` already allows any reading after the instant. |
| A named take begins its probe early whenever that has a place, and a drop skips its first read. | By reading, one or two round trips each. Neither has a test of its own. |

## What lost

These ran for 30 s without faults, once each.

| Design | Stolen, % | Requests/s | Nodes' µs a request | A read, ms | Verdict |
|---|--:|--:|--:|--:|---|
| The start | 50 | 1,685 | 2,121 | 185 | |
| With 48 MB of room for garbage | 49 | 1,993 | 1,787 | 152 | It would take a node of 128 MiB a quarter past its memory. |
| With three threads for each node, not six | 50 | 1,783 | 2,055 | 167 | |
| The first three changes, twice | 54; 50 | 1,551; 1,659 | 2,150; 2,194 | 199; 178 | Kept |
| Those, with two threads | 51 | 1,725 | 1,939 | 165 | A node cannot tell that its cores are shared, and one on its own needs six. |
| With two threads and 32 MB of room | 53 | 1,795 | 1,729 | 159 | |
| With one thread | 56 | 1,157 | 1,818 | 267 | |
| With a door that lets 32 requests of each gateway run | 60 | 1,082 | 2,314 | 82 | A hop halves, but the busiest gateway's door takes over 3 s. |
| With the oldest first and three threads, three times | 45 to 49 | 1,740 to 1,932 | 2,044 to 2,113 | 142 to 164 | See below |

### The oldest request first

In [the patch](oldest-first.patch), a gateway marks the calls that open a request. A leader whose turns take over 15 ms serves only some of those in each, while later calls, deliveries and Raft's messages pass. I expected short turns, so that a deep request would queue once and not twenty times.

**That was a wrong guess.** Turns are long because their thread is off its core, and because of applying, ticks and collections. They stayed at 35 ms, and at 200 ms on a node that led most shards. A later write took 73 to 84% of the time of an opening one, against 74 to 98% without the patch. With faults, the slowest 5% of plain outs went from 0.9 and 1.0 s to 1.25 and 1.4 s, and an HTTP `out` to all shards took 11 s. I meant to compare two other settings too, but a mistake in my script ran the same one three times.

### Not built

One call to each node would save the transport of a fan-out, which is about 5% of the nodes' time, and none of its work at each shard. A cost for every kind serves only a door, and both doors have lost.

## Every run

Runs marked "traced" had `--max-stall 60s`, so as to go on, and were stopped before their audits. No run reported a loss or a wrong answer.

| Build | Run | Seed | Length, s | Stolen, % | Result |
|---|---|--:|--:|--:|---|
| Before | Default, with `--max-stall 60s`, stopped | 3487263059 | 100 | Not measured | **Stalled** after 92 s, on a deep `top` |
| Before | Traced, no faults | 774984748 | 60 | 45 | **Stalled** for 6 s, on a deep `top` |
| Various | The twelve short runs of the table above | | 40 each | 45 to 60 | **Five stalled,** for up to 7.3 s |
| The first three changes | Traced | 527819043 | 143 | 52 | **Stalls** of up to 9 s |
| The same | Traced | 1459581188 | 174 | 51 | **Stalls** of up to 12 s |
| With the oldest first | Traced | 527819043 | 210 | 51 | **Stalls** of up to 12 s |
| The same, and the fixes of moves and waits | Traced, beside builds and tests | 527819043 | 285 | 48 | **Stalled** in 58 of its seconds |
| The same, and the indexes | Traced, five hard faults | 113602466 | 138 | 51 | **Stalls** of up to 11 s |
| 65af926e | Traced | 527819043 | 120 | 49 | **Stalls** of up to 8 s, all of HTTP moves |
| 65af926e | Traced, three faults | 1873868697 | 100 | 39 | **Stalls** of up to 12 s, under a quota |
| 65af926e | Unchanged | 2776971533 | 84 | 43 | **Failed,** on emptying a space |
| 65af926e | Unchanged, five replicas | 3214688228 | 29 | 47 | **Failed,** on a group's last job over HTTP |
| b863f3b8, which is 5b46fb50 before a rebase | Default, with `--duration 30m --max-stall 60s` | 949267575 | 1,830 | 40 | **Stalled** in 485 of its seconds, for up to 31 s. All else held through 155 faults, and the audit passed. |
| 6a53e347 | The case of 171, beside that of 641 | 19649732 | 25 | Not measured | **Failed,** on an `rdp` in the deep bag |
| 6a53e347 | The case of 641, beside that of 171 | | 170 | Not measured | Stopped for lack of time, with no verdict |

**The long run** had no stall over 5 s in its first four minutes, for three of which the host withheld under 5%. The first came after 247 s, once that had passed 40%. Builds and tests shared its cores from the eighth minute on, mostly at the lowest priority. HTTP requests were the oldest in 384 of the 485 seconds: moves in 203, and `inp` in 136. Those stalls were not traced, and nor was the fall of the rate from 1,300 to 850 requests a second at about the same stolen time. No long run had five replicas, and `TestShortForm` was not run.

## Overload

Nothing was changed for it. These are three alternated runs of `bench overload --duration 10s` on a quiet machine, with four forms side by side. The nodes had two cores, or three for large tuples, and each load six to nine. All were verified, with no unplanned election.

| Form, at a factor of 10 | 1f8d5e43, % of the peak | 5b46fb50 | Target |
|---|--:|--:|--:|
| `calls` | 130; 98; 93 | 81; 104; 94 | 90 |
| `plain` | 117; 69; 68 | 59; 65; 73 | 90 |
| `timeouts` | 68; 31; 51 | 26; 61; 49 | 90 |
| `large` with 16 writers: times the p99 alone | 19.8; 9.8; 10.0 | 6.9; 10.2; 10.3 | 5 |

The first run of each build is the least reliable: the older one measured about half its usual peak, and the host held the newer one back. The load offered only 1.2 to 5.7 times the peak. With plain calls the nodes' cores were full, so a job costs them about half as much again in an overload. `work`, `python` and `http` were not run.

## What I would try next

1. **Let an HTTP read outlive its try.** Once a fan-out takes over 2 s, every retry starts it again, and the stall has no end. Most long stalls that are left are of this kind.
2. Let reads of the catalog overlap, and have a move look up its target beside its first call.
3. Hand shards back to a restarted node sooner than after 3 s.
4. Have a watch say Dry without a read barrier.
