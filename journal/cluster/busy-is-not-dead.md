# Busy is not dead

In release 0.3, twice the capacity for 12 s caused 22 needless elections (bug 505). With 10,000 busy clients, every node filled with dead connections and stayed full for minutes (bug 506).
Both came from taking a late answer for a death, which then added to the load. Longer time-outs would have slowed every real failover, so in both places the busy side now says that it is alive.

## Between nodes

A node was found down when its echo was 530 to 600 ms old, although bytes had come from it 8 to 32 ms before. It also timed its heartbeats by a clock that counts little of a long turn, and so sent them seconds apart.

Heartbeats now go by real time. The pulses that a node sends beneath its loop have a value of their own, and give its heartbeats up to 2 s more. A frozen or cut-off node sends none, so it is found as before.
Pulses do not count without limit, since a deadlocked loop would send them for ever. The price is that such a loop is replaced after 2.5 s, and not 0.5 s.

Together with admission control, ten times the capacity on one core gave no unplanned election in five runs. [Measured alone](../requests/admission.md#what-each-rule-gains-alone), it has shown no gain so far.

## Between a client and its node

A node that held a client back did not read its pings either. After 650 ms the client hung up, and sent all its requests to the next node.

| Option | Result |
|---|---|
| Close a held connection when its client hangs up | Tried. It helped, but did not end the storm. |
| Answer pings from the reader | Not built. A ping lies behind the requests that are not being read. |
| A new message that says "wait" | Not built. Libraries of 0.3 already take a receipt for a sign of life. |
| Receipts from a sweep that peeks at each socket of a busy node | Built, and replaced before it was measured. It needed a guess at "busy", and ten system calls a second for each client. |
| **Receipts from a sweep that asks each epoll set once** | Chosen (`server/reassure.go`) |

The sweep runs outside the loop, and stops once the loop has been stuck for 2.5 s. With 15,000 idle clients, the busiest node took 0.063 and 0.067 cores, against 0.055 and 0.063 in 0.3.

The libraries allow a second more after a receipt, and have a budget of prompt reconnections. A starved Go process also used to leave nodes whose replies lay unread in its own sockets, so it now looks there first.

The load of bug 506 is 10,000 clients with 25 slots each and jobs of 3 s, against three nodes on four cores. These are three alternating runs, with admission control:

| | Result | Connections on each node |
|---|---|---|
| Release 0.3 | No run of 40 s had ended after 100 s | Its limit of 15,904, in two earlier runs |
| Now | 14,400 to 16,600 jobs/s, and no claim lost | 2,411 to 3,865 |

## What it costs a failover

On an idle 32-core machine, it costs nothing that shows. These are the longest waits in ms of `bench/failover`, in three alternating trials:

| The leader is | Release 0.3 | Now |
|---|---|---|
| Killed | 115 | 106 to 125 |
| Frozen | 688 to 696 | 692 to 705 |
| Cut off | 786 to 848 | 770 to 795 |
| Cut from its peers | 385 to 434 | 352 to 434 |

Earlier runs were less even. They are of `bench/failover --workers 200 --rate 800`, on four cores of a busy machine. The builds of the nodes took turns, and both had today's library.

| The leader is | Release 0.3, six trials | Now, six trials | Now, further trials |
|---|---|---|---|
| Killed | 30 to 102 | 50 to 101, and 315 | 55 to 153 in 6 |
| Frozen | 684 to 721 | 684 to 913, and 2,343 | 684 to 848 in 12 |
| Cut off | 705 to 741 | 721 to 725, and 5,702 after its return | 680 to 799 in 26 |
| Cut from its peers | 259 to 328 | 291 to 553 | |

The two long waits were not traced, and did not come again. The further trials also timed the shared disk. Its one stall matched their one unusual wait, of 457 ms, so the disk is the suspect.
