# What an overload costs beyond the peak

`bench overload --factor 10` kept 52 to 91% of its peak in release 0.6. [Two schemes of admission](admitting-once.md) had lost, so this time I looked for work that is done in an overload and not at the peak.
Counts and profiles come from four cores of a busy machine, with the nodes on one. Rates come from a quiet machine of 32 cores, with two for the nodes and 14 for the load.

## What was found

| Work | How it showed | Change | Its own gain |
|---|---|---|---|
| The first burst | The library's limit began with the first reply that had been held back. Over 40,000 takes had left by then, on one core's scale, and each made records on three replicas. | Equal takes get a limit from 32 open requests on. While some wait, the session pings, and a pong without `held_back` doubles the limit. | With time-outs, 200 clients used 16,000 slots for 77,000 open takes. **The rate did not rise from this alone;** see the first row of the next table. |
| Stacks | A reply is about 650 bytes, and five functions in a row returned it by value. A waiting `In` or `Claim` had over 7 KB of frames, and so 16 KiB of stack. | They pass a pointer. | 4 KiB, which a test asserts. That is 3.6 GB less for 300,000 callers. |
| The error of a time-out | Formatting it was 11% of the load's time, and each request escaped to the heap through a function value. | One error for all, and direct calls | Measured only together with the next two |
| Takes that left too late | Of 39,000 claims, 4,400 were cancelled and 3,200 released. A full process also sent takes whose time had ended while their goroutines waited to run. | The newest goes first once the oldest has used half of its time, and a take looks at its context again. | In a process that had cores to spare, under 2% timed out at a node. |
| Takes that ran ahead | The results' leader is slower than the jobs'. So 43,000 outs were held back after 8 s, and still grew, each in a slot of its own. | A small out's reply may say `held_back`. A take that ends then lets the next go only once an out has ended. | 9,000 to 39,000 open requests in all. Two takes of each client always pass, so it still creeps. |

The doubling is why a limit can now apply before any overload, which [had been rejected](admission.md#a-steady-overload): parked takes get no replies, so a crowd would have stayed in the library. It now reaches its shard within a few round trips.
A node of release 0.6 never says `held_back` in a pong, so there the replies alone stop the growth, as before.

## Rates

Each row is three runs, and all were verified, with no unplanned election. The first is of another sitting, whose first run also touched the virtual machine's memory for the first time.

| Build | `plain`, % of the peak | A light user's p99, ms | `timeouts` | A light user's p99 |
|---|--:|--:|--:|--:|
| The limit for bursts, the newest first, and smaller stacks | 74; 64; 65 | 240; 261; 266 | 34; 39; 81 | 95; 231; 206 |
| Release 0.6 | 74; 87; 78 | 137; 168; 119 | 62; 59; 101 | 215; 322; 191 |
| All changes, in turn with that | 91; 74; 67 | 133; 194; 145 | 126; 106; 106 | 232; 212; 220 |

The peak of `plain` rose from 51,000–65,000 jobs a second to 62,000–72,000, and its overload from 43,000–51,000 to 46,000–60,000.

**The benchmark's one collector fell behind.** It takes 65,536 results in a round trip, and a million come each second. The run with 91% left 26,000 uncollected, and the others four to seven million.
Their bag then widens, and each slot gets a record on more shards. With time-outs it flatters the share instead, since part of each job stays undone. The benchmark now has four collectors, and reports `uncollected_results`.

These three runs have the four collectors, which left at most 420,000 results. The host was contended in the first two. Release 0.6 was not run with this load.

| The machine's wait for its host, s | `plain`, % of the peak | A light user's p99, ms | `timeouts` | A light user's p99 |
|--:|--:|--:|--:|--:|
| 140 | 68 | 171 | 37 | 397 |
| 119 | 72 | 130 | 33 | 434 |
| 7 | 94 | 138 | 84 | 227 |

**So 90% in every run is missed in both forms.** With time-outs, the shares over 100% above owe part of that to the uncollected results. On the contended host the load offered only 90,000 to 100,000 jobs a second,
and the nodes used 1.6 to 1.7 of their two cores, so the load's process was probably the limit again. The four collectors' own effect is not known, since the host differed too.

## Wrong guesses

- **I took the burst for the whole cause.** The first row shows that it was not. With time-outs the nodes were idle for up to a quarter of the time, because the load's process was full.
- **A limit that falls four times as fast,** on a signal of an eighth of a take's time in place of half, was to keep fewer requests open. All clients swung together, between 730 and 8,200 takes in all, and used 60,000 slots against 24,000.
  It was three constants, in `adjustThrottle`, `hasRoom` and `wasMostlyHeld`.
- **I left it to the watchdog to ask again** after a pong that said no. It never pings while other replies come, so 1,089 of 4,000 takes were parked and the rest stayed in the library. A test of stacks showed that.

## What stands in the way

With the data in memory, a plain job cost the nodes 27.5 µs at the peak and 38.8 in the overload, in one run.

| Of the 11.3 µs | µs |
|---|--:|
| First touches of a call, as it leaves its queue, is served and is answered | 3.4 |
| System calls, of more and smaller turns | 1.8 |
| Finding the slots' records | 1.5 |
| Checkpoints, of which the peak's five seconds have none | 1.2 |
| The rest, in small parts | 3.4 |

The first and third are cache misses, since about 13,000 requests are open in place of 3,000. Nodes that share cores make each other wait without long turns, so their windows grow to 8,192, and the library fills them.
A window that followed that delay too might mend it, but would cost distant nodes their rate.

## Two faults of a fleet's overload

The counts of a run with three million slots, and of one with a million, showed these.

**Copies of held settles.** When a client hung up, its merged command was withdrawn, and the other members were packed again. But an ending that is held back outlives its caller, so the old command stayed too, and each leaver added a copy.
A node's backlog grew by 730 MB in 10 s, and packing took a third of its gateway's loop. The command now keeps its place, and is broken up only if it later stalls. So a dead worker's next job may come back up to 1.3 s later, if an overload meets a shard that is down.
A command whose clients have all gone is dropped once the backlog has an eighth of its limit. `gateway/leavers_test.go` shows all three.

**Starved renewals.** They took 12 s while settles took 0.35. In the fair queue a newcomer sent a whole settle in its first turn, while a client that stayed earned one unit in each round.
A round now gives each the usual cost of a call, weighted by that cost, so that one client's large calls do not lengthen everybody's rounds. In `link/fairqueue_test.go`, 120 rounds became at most five.
