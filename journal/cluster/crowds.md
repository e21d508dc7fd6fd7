# Crowds of TLS clients

When thousands of clients connected at once, release 0.3 gave their handshakes half its cores, and the clients that were already working lost about half their rate.
The target was to serve 16,000 within 15 s while the others keep 90%, both when the crowd is new and when it loses its node.

These are runs of `bench/crowd` on an idle 32-core machine, with three nodes on 12 cores. The crowd is 15,800, since the limit of open files let one node hold no more.
The others work flat out, and their share is of their rate just before. Each row is three runs, in turn with release 0.3.

| Design | New: all served in | The others kept | Node lost: all served in | The others kept |
|---|---|---|---|---|
| Release 0.3 | 3.9 to 5.9 s | 50 to 67% | 2.9 to 3.1 s | 39 to 44% |
| Every handshake keeps a pace | 7.9 to 8.9 s | 82 to 87% | 10.8 to 12.6 s | 77 to 81% |
| **Clients that resume a session pass the pace** | 7.3 to 8.8 s | 85 to 88% | 1.6 to 1.8 s | 30 to 33% |

**The 15 s are met, and the 90% are missed.** A lost node alone leaves the others 84 to 96%. Pacing its clients came near that, but kept their requests waiting for far longer than the promised 5 s.
So they go first. The others' dip is then deeper than in 0.3 but shorter, and costs them 1.2 s of work in place of 1.8.

A node whose loop is full still has idle cores, which raised the pace. These later runs tried slower ones. Their host was contended, so the others' rate moved by a quarter by itself.

| Handshakes a second for each core; seconds saved up; use of the cores below which it rises | New: all served in | The others kept |
|---|---|---|
| 140; 3; 75% | 5.4 and 6.3 s | 49 and 67% |
| **110; 2; 40%** | 11.1 and 12.0 s | 71 and 83% |
| 90; 1; 40% | 15.9 s | 93% |

None met both targets. In all five runs, a lost node's clients were served in 1.9 to 3.1 s, and the others kept 17 to 33% meanwhile.
In a profile, a handshake cost a node about 0.6 ms, of which half was the key exchange and over a quarter its post-quantum part. Leaving that out would weaken every connection, and was not tried.

Libraries of 0.3 do not resume, so they count as newcomers when they lose their node, and would wait longer still.
By the pace, two nodes of four cores take about 9,000 of them in 5 s.

## What went wrong on the way

| First design | Fault | Now |
|---|---|---|
| A fixed pace whenever the loop was a quarter busy | By calculation, it would have capped scripts that run a command for each job. | The pace rises with the spare cores. |
| The handshake's 10 s included its wait | By reading, a long queue would have spent every turn on handshakes that had expired. | The time starts at the turn, and those that have waited 10 s use no turn. |
| One queue for all clients | By reading, health checks would have waited behind the crowd. | Callers that use ALPN have their own. |
| Go's own session cache | It drops the ticket when a handshake times out, so returning clients became newcomers. At a sixth of the size, they took 6.6 s in place of 2.4 to 3.8. | `session/ticket.go` keeps it. |
| Python's default TLS options | Python 3.13 did not resume a session whose node had died. Python 3.11 did, which hid that. | `OP_IGNORE_UNEXPECTED_EOF` |
| The benchmark divided by the mean of the rates before and after | Its next phase had lowered the rate after, so the second row seemed to keep 91%. | It divides by the rate before. |

A node sees only that a ticket is offered when it picks the queue. So a stranger can pass the pace, and is then limited by the turns alone, as in 0.3.

## A share of the cores, for 0.6

The pace above protected the wrong thing. A handshake takes the same processor time from the running work whenever it runs, so putting it off saves that work nothing, and meanwhile a whole machine idles. It also fed itself: a client that waits half a second gives up, probes every node over HTTP, and queues again. In a profile of one starved core, accepting, parsing and refusing such tries cost about twice what the key exchanges did.

Each handshake is now charged the time that its turn really took, and newcomers get a third of the node's cores. That time grows by itself when the cores are contended, so the three guessed rates and the sampling of the processor's use are gone. The key exchange is unchanged. [A fleet's two ends](../speed/two-ends.md) has the runs. `bench/crowd` was not run again, so the depth of the others' dip is unmeasured. The charge later became [the thread's processor time](../speed/small-servers.md).
