# The front door: how clients' bytes reach the loop

## The problem

A small request costs far more in socket work than in consensus, and a node must also hold tens of thousands of idle workers.
In a profile of `bench single --workers 6000`, system calls were 52% of all server CPU: 30% the replies' `send`, and most of
the rest the requests' `recv`.

## What was built

Both designs share the write side. The loop appends replies to one of a few buffers, and a writer goroutine for each makes
one non-blocking write per connection. What the kernel does not take is drained by a goroutine that exists only meanwhile.

| Reading | How |
|---|---|
| A goroutine per connection (`socket.Conn.Pump`) | `net.Conn.Read`, decode, hand to the loop. Each request pays for a goroutine switch and a second read that finds nothing. |
| Pollers (`socket.Poller`) | Up to four epoll sets, themselves watched by Go's runtime. One read per ready connection, and one hand-over to the loop per round. `crypto/tls` runs on top, because it survives a temporary read error. |

A library event loop was not tried: it would have had to take over connections in the middle of TLS, from a port that also
serves `net/http`.

## Measurements

Three nodes on 12 cores of an AMD EPYC machine, the load on 12 others, 4 s runs, the designs alternating. **Unrelated work
kept 11 to 120 threads runnable on the machine's 32 cores throughout**, so the rates say little. CPU time per request was
steady, and decided it. It covers all three nodes, consensus included.

| | Pollers | Goroutine per connection |
|---|---|---|
| `single`, 6,000 workers: µs of CPU per request | 40.8, 41.2, 37.0, 41.7, 42.7 | 50.2, 45.8, 49.1, 49.8, 51.5 |
| The same runs: thousand requests/s | 125, 100, 175, 71, 68 | 101, 139, 129, 60, 40 |
| `campaign`, 6,000 workers: µs of CPU per request | 67.1, 63.0, 65.4 | 75.6, 74.4, 88.4 |
| `single`, one worker: median take, ms | 1.61, 1.82, 2.11, 1.70, 1.40, 1.51 | 1.78, 2.32, 2.16, 1.69, 1.70, 1.77 |
| 15,000 blocked workers: live KB each, the waiter included | 3.6 | 12.3 |
| The same: resident KB each | 9.0 | 16.1 |

The pollers won, with about 17% less CPU. `Pump` stays, for macOS and for the HTTP API's in-process pipes. With TLS, a blocked
worker on a poller costs 10.3 KB live and 21.7 KB resident, which is why a node takes one connection per 24 KiB of `--memory`.

- Two pollers and writers in place of four: 60.7, 63.1, 69.3 µs on the campaign, which is within the noise. Four stayed.
- The loop writes a turn's reply itself when there is only one. Without that, the lone take's median was 1.98, 2.32, 1.86,
  1.79, 1.68 and 1.74 ms: worse in five runs of six.

On the same busy machine:

| Trial | Result |
|---|---|
| 6,000 TLS clients connect to one node | All in after 3.6 s; no election. |
| That node is killed | All on the other two after 2.8 s. 24 terms were won, for the 22 shards that it led; the other two were not traced, and one may be the catalog's. |
| 15,360, then 30,720 `out`s outstanding on 60 connections | 186k and 178k/s, then 211k and 176k/s; no election. |
| 245,760 outstanding | 175k and 142k/s, against 229k and 270k/s with 15,360 on a less busy machine; at most 1.2 GB resident; no election and no error. |
| A worker's network namespace is cut off | Its connection closed after 9.97 s. |
| Packets between nodes vanish for 1 to 15 s | In contact again 0.58 to 0.86 s after healing. |

## Peer connections

TCP's own time-outs cannot see a frozen process or a proxy that swallows data, and its retransmissions back off. So the
listening side sends one byte within 400 ms of any input, and a dialler that goes 1.5 s without one reconnects. That time is
counted in ticks, so a node that was itself frozen blames nobody. The idle close is announced, because an unannounced one
would look like a crash and start elections.

## Bugs

**Large tuples made the cluster collapse.** An overload test never finished when the nodes were built with the race detector.
That looked like mere slowness, but the logs showed nodes losing contact every two seconds. `bench single --workers 300 --size
1000000` then did the same in a normal build: 21 elections with no fault, 48 MiB/s, and no recovery within 30 s after a leader
was frozen for one. A turn took up to 64 MiB from peers, and a gateway admitted up to 128 MiB of large requests. A turn that long
lost the leadership, the gateway sent its whole backlog to the next leader, and the peer queue's 32 MiB bound dropped part of
it, which forced another resend. The wrong guess was that these bounds only had to protect memory. Now a turn takes 4 MiB
from peers and 2 MiB from clients, a gateway is given about 8 MiB at a time, and the peer queue holds 128 MiB. The same run has
no election, moves 303 MiB/s, and recovers from the freeze. The rates are from different moments on the busy machine.

The first fix only shrank the room for reading large frames to 16 MiB, and reached 107 MiB/s. It would also have let a few
stalled senders, or one dead shard, keep all large requests out. Reading and admitting now have separate bounds.

**A refusal could be lost.** A client that sent an oversized hello over TLS sometimes saw "connection reset" in place of the
reason, because the node closed with input unread. It now reads on for up to a second.

**A full node could not be watched.** At its connection limit it refused `/metrics` and `/healthz` too. Found by reading the
code; they are now exempt.

## One large tuple for a crowd

One 1 MB tuple that woke 6,000 blocked readers took 37 s, about 1,400 elections and 22,000 reconnections on a crowded machine. The link already
sent the tuple once to each gateway. But the gateway copied it for every reader in one turn, and past an eighth of its memory it hung up on the
rest, who all asked again. Those late readers cost the leader a copy each, and the link could not see that the copies were equal.

Large replies now wait in a queue that holds their tuples once (`server/pacer.go`), and go to the sockets uncopied, 8 MiB ahead at most. Small
replies pass, so clients' pings are answered and they stay. The leader keeps its last read until the next entry.

`go test ./internal/server -run '^$' -bench LargeTuple -benchtime 1x`, with nodes and readers together on 4 cores:

| 6,000 readers | Before (one run) | After (four runs) |
|---|---|---|
| Blocked first | 8.4 s, 87 elections, 15,828 hang-ups | 3.7, 3.6, 1.7, 1.8 s; no election or hang-up |
| Coming after the tuple | 4.2 s, 13 elections, 5,961 hang-ups | 2.5, 2.1, 2.1, 1.9 s; no election or hang-up |

## Admission does not keep the rate at sixteen times the load

I took the fall at 245,760 outstanding `out`s for queueing, and counted each write as larger than it is, so that a gateway admits fewer.
`-bench Outstanding` on the same 4 cores, alternating, as a share of the rate with 15,360:

| Writes that a gateway admits | Share kept |
|---|---|
| About 130,000, as built | 73, 74, 82% |
| About 15,000 | 77, 71, 76% |
| About 4,000 | 58, 73, 71% |

A control settled it. With only 15,420 outstanding, but spread in turn over the same 245,760 request slots, 61, 66 and 82% were kept, beside 77, 81 and
86% with all of them outstanding. The cost is a shard's record for each slot, which misses the cache and is saved by every checkpoint. Admission cannot
shrink that, so it stayed as it was. The variants were edits of one constant, and were not committed.

Writes for shards that do not answer had a fixed bound of 256 MiB, which is twice the smallest node. It is now an eighth of `--memory`.
