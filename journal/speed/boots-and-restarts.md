# Boots and restarts of busy servers

## The problem

A million slots on four servers idled for 1.5 to 29 s each when the servers were restarted in turn ([3164](../bugs/3164-restart-of-busy-servers.md)). On four cores, their boot cost 27%. With three million slots, workers ended 29,720 times at the 10 s of `Connect`, and a later run collapsed for good at its fortieth second.

The causes were found in three ways: from that run's counts, from profiles of 180,000 slots on four nodes that shared one core, and by counting why clients left their nodes and why gateways told them to.

## What an arrival, a move and a restart cost

| Work | Cost | How it was measured |
|---|---|---|
| A TLS handshake | 0.6 to 0.75 ms: a half is the key exchange, a seventh the signature. That is 1 to 1.2 cores while 16,000 machines boot in 10 s. | Profiles of 3,100 handshakes |
| Look-ups of the space | 2 to 3 for each machine. After 0.3 s, each asked 4, then 20, then all 64 shards. | Counts; the questions by reading |
| Pings and receipts in an overload | Half of all requests, each with a read and a write | Counts |
| Moved claims | 11% of the nodes' time in a restart, and about 30% of the replicas' loop, mostly for timers | Profiles |
| The replay | Up to a minute of log, since many claims make checkpoints rare | By reading; a restarted node's loop was 95 to 99% busy while it led nothing |

## The changes

| Cause | Now | What it gains by itself |
|---|---|---|
| `Connect` took a crowd for a wrong address. | Without a deadline, its 10 s count from the last sign of a busy node: a sign of life in the handshake, a refusal for want of room, or a late welcome after a good certificate. A node that turns a handshake away first sends one sign. | No worker ends. |
| A node was ready once it had the log, though it had not applied it. The next node then stopped, and its shards had few heirs. In one run two nodes led all 64 for four seconds. | It is ready once it has applied what it missed. A node that stops with 8 MiB of log or more first takes a checkpoint. | Not timed alone. A stop takes 1 s where it took 0.3. |
| A stopping node dealt its shards out in turn. | Each goes to the holder that leads fewest. | In the test, the restarted node gets all 32. |
| Each moved claim got a timer. | Its mark passes to the new connection's keeper, and the same entry is logged. The end of a connection that was sent away is reported 250 ms later, so that the arrival comes first. | No timer while reports are in time. **In a deep overload it gained nothing:** leases took 11% before and 12% after. |
| Go's library greeted an advised node, hung up, and connected again. | It keeps that connection, and lists its claims there. | One handshake of two |
| The first ping came 0.25 s after each request, and an open `wait` made every answered request bring two more. | It comes after twice the time that replies have lately taken, and only unanswered requests count. | With replies of 2 s, at most 3 pings for 20 requests, where there were 60 |
| Each request that took 0.3 s got a receipt, which brought a ping. | A receipt is sent only while a ping would wait too. | Not counted alone |
| Late look-ups each asked the shards, and sent their clients away after 1.5 s. | Those of 75 ms share their questions, and stay while the nodes are only busy. A Go client's goroutines share one. | One look-up for each machine, where there were two or three |
| A gateway sent all its waiting clients away when its own turn had taken 0.5 s, when a peer's had taken 0.75 s, or while any peer restarted. | All three count as being busy. A peer that is found down, or that crashed, still does not. | In an overload with 10,800 machines on one core, 3,400 such moves with none of the three, 770 and 8,200 with only the last two, and none with all. Each is one run. |
| A node whose trips took 286 ms against 57 was judged slow, and gave up 10,500 clients in 5 s. The others tipped over, and the verdict went round. | The slowness that it takes grows with the square of the others' delay, as the cost of more work does in a queue. After the first 3,000, clients leave at 500 a second, and only while the blame stands. | By their figures, both verdicts that began the collapse would not be given. |

## Measurements

These alternated on 32 quiet cores, and passed their audits. Both builds lacked the compiler's profile and the metrics of spaces. "After" has all but the receipts, the moves of busy gateways, the choice of heirs and the pings beside a `wait`, and it lacks the changes to the worker loop.

| A million slots, four servers of four cores, restarted in turn from second 20 | 8aa5356f | After |
|---|---|---|
| Idle for each slot, s | 2.45; 0.19; 0.30 | 0.05; 0.002; 0.005 |
| The longest wait of any slot, s | 21.7; 6.0; 6.8 | 3.7; 0.9; 1.9 |
| Pings a second at the peak, thousands | 26; 23; 22 | 13; 6; 8 |
| All four restarts, s | 9.4; 5.9; 7.6 | 10.1; 11.1; 11.3 |

The flags were `--tls=false --job-length 11s --longest-job 20s --warm-up 20s --duration 44s`. That is milder than the bug's case, whose restarts come later and have more to replay.

| A million slots boot on four cores, % lost | 8aa5356f | efe77dcb, with all the work on overloads |
|---|---|---|
| `--job-length 12.7s --longest-job 20s --duration 32s --server-cpus 0-3` | Not ended after 95 s; 31.5; 30.7 | 2.5; 6.7; 6.3 |

**The target of 5% is missed in two runs of three.** The fleet no longer stays behind: it idles 0.1% or less from second 16, where it idled 29 to 39% to the end. What is left is lost from second 4 to 12, when the handshakes and the first jobs need the same cores. That stretch was profiled only on one core.

A boot of 280,000 slots on one core, with 16 shards and `--job-length 12.7s --longest-job 20s --duration 32s`, lost 21.7% at 522e53ee and 3.1% with these changes and [the worker loop's](fuller-requests.md). With 220,000 slots and without the worker loop's, it went from 5.3% to 3.5%. Each is one run on a busy machine.

Three million slots on six real servers then took 210 s with no worker ended, in one run that also had the first changes to the worker loop and the gateway, and a quieter host.

## Wrong guesses

- I expected the handshakes to be what tips a boot. They are a quarter of its work, and their pace held. What tipped it was the work that lateness itself causes.
- A run with an eighth of the slots and of the cores lost nothing in a restart. The limit is one loop for each node, so the nodes had to share a single core before it showed.
- Pinging later did little at first, because the receipts brought the pings back.

## Not built

- **A paced drain of clients at a stop.** In the runs above, the 4,000 to 8,000 clients of a stopping node arrived elsewhere within the stock that they held. It would add seconds to every stop.
- **A cheaper handshake.** Nearly all of it is in Go's TLS library. What is left to gain would change the key exchange or the certificate, or reuse keys.
- **Signs of life before the welcome.** Late welcomes went when the needless moves did.

## What stands in the way

- With slow pongs, a waiting client still pings once a second, since it must reach another node within 5 s of a freeze. With 10,800 waiting machines on one core, that was 5,000 to 8,500 pings a second beside 600 to 2,500 settles.
- A stopping node refuses new clients only after their handshakes.
- **Servers with no slack still tip over.** With 180,000 slots and four nodes on a single core, which was full before the restarts, the fleet idled 34% before and 29% with all of this, in one run each. Reports then come over 0.8 s late, so the claims get timers after all. Starting those later would cure that, but a dead worker's claims would then outlast frequent elections for longer.
- In that run the cluster also moved each client about twice to even out the nodes, between one restart and the next.
