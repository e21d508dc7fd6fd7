# Leases whose cost follows changes

## The problem

A gateway reported every claim to its leader four times a second, and the leader looked at every claim's timer twice a second.

- Each round withdrew the last report, and only an answer let a gateway forget a departed worker's claims. Once a leader needed over 250 ms, they were reported for ever ([507](../bugs/507-moving-workers-swamp-a-leader.md)).
- A crowded gateway spaced its reports over a second apart. The leader then logged each lease as ageing, and as renewed ([514](../bugs/514-idle-claims-write-to-the-log.md)).

## Options

| Option | Result |
|---|---|
| One report at a time | It proved the cause: nine servers went from 3,900 to 44,000 jobs/s. Workers beside 300,000 claims regained only a third of their rate. |
| Log a lease only after half of it | No log for a million idle claims, but still 1.4 cores, and each election adds more time. |
| Log every connection with its claims, and one lease clock | Drafted in Spin, and not built. A silence or a death would cost one entry. But every lasting claim would cost an entry too, and every replica would keep and checkpoint the connections. |
| Number each Hello, and let the highest win | Not built at first, since libraries of 0.3 send no number. It was [needed after all](#which-connection-is-the-latest). |
| A report stands until it is taken back, and only moves and ends are logged | Chosen. |

## The design

A gateway reports each claim of a connection once to each leader, and once more when the connection ends. It has one report under way for a shard, and sends four heartbeats a second.
A leader gives each gateway a token. An unknown token makes the gateway report everything again, which covers elections and restarts alike.

While heartbeats come, a claim's timer is never due. After a second of silence the gateway's timers are woken in steps, and run down and are logged as before.
A claim gets [a timer of its own](#no-timer-for-a-kept-claim) only then, or for a renewal, a maximum age or a waiting finish.

The old protocol told a gateway that another had taken its worker over, and guessed when to take that back ([199](../bugs/199-old-move-delays-dead-workers-job.md), [315](../bugs/315-silent-worker-six-leases.md)).
Now the log names each moved claim's latest connection, and only that one's end means that the worker is gone. An end is answered once it is logged, so the gateway forgets it at once.
A claim that a request's first copy has won needs no entry.

A worker that falls silent [is spared](cut-links.md) beyond all this.

## What the model and the tests showed

`models/leases.pml` holds in 1.4 million states with two connections and two elections, and in 8.5 million with three and one. Without numbers those are 3.8 and 29 million. Eleven broken variants fail.

Two mistakes were found by reading. A token that died after a second of silence could never be used over a slower round trip. And with one heartbeat under way, slow answers looked like silence.

A million idle claims first still cost 0.35 to 0.91 cores. A new shard's first checkpoint deleted a record of version 1's layout for each claim, for 3 to 4 s on each node.
On one core that made a node hand its clients over, and each move of a third of the claims logged 4.5 MB on each node. It now deletes such records only if it has loaded or written some.

## Which connection is the latest

At first it was the one that the shard had heard of last. But a gateway may report an abandoned connection for the first time after the worker's real gateway has died.
The worker then had one lease from that connection's end, and not six ([558](../bugs/558-moved-workers-claim-ends-early.md)).

| Option | Verdict |
|---|---|
| No connection supersedes another | It is safe. But a worker that has outlived one gateway and then dies waits out that gateway's six leases. It is the rule for connections without numbers. |
| Order connections by their gateways' clocks, or by their ages | A Hello may itself be late, and so may a report. |
| Take a frame after the Welcome as proof | That frame may be as late. |
| The client numbers its tries to connect | Chosen. A greeting that the client may not follow, as Python's of an advised node, has no number. |

A lower number is simply dropped. That deleted the guesses about which of several open connections is the latest. Without numbers the log says "several", until all but one have ended or been silent for six leases.

The model corrected three drafts. A superseded connection that still kept its claim let each election restart the lease. The log must keep the number of an ended connection, or an older one
decides whether the worker is spared. And an unnumbered one that returns after six leases must not undo a hang-up. Python first gave one number to all tries of a round, which reading found.

## No timer for a kept claim

With jobs of seconds, every claim was reported, and then had a timer: an allocation, a map entry and three moves in a heap. In a profile of the fleet benchmark that was a third of the loop of the jobs' leader, or 8 µs a job.
Now the report only leaves a mark on the claim, which names its connection. A silent gateway's claims are found by a walk over all of them. An unreported claim gets its timer after 0.8 s, since nothing is logged of it sooner.

| Option | Verdict |
|---|---|
| Report a claim only once it is 30 s old | The leader must then know whose heartbeats cover the younger ones, through restarts and elections. |
| Queue reports at the leader, and apply them late | It needs a mark anyway, to tell such claims from unreported ones. |
| A mark for each claim | Chosen. It changes no message, and adds 8 bytes to a claim. |

With 200,000 slots and jobs of 10 s, the servers took 97.4 and 97.5 µs a job with marks, and 103.2 and 106.1 with timers. The four runs were side by side, each with its nodes on four cores.
The gateway still keeps a map entry for each claim, and is told of each one that ends.

## Claims that their worker has not heard of

`bench overload --factor 10` lost a claim in one run of five, a lease after its request began. A client that changes nodes cannot list a claim whose answer it never read, and its retry waited 10.8 s at the next node.
The old node takes a hang-up for a move if it holds back 1,000 calls. A trace showed many hang-ups with claims just as the overload began, when it held back none, or had answered all that client's requests.
So the old node cannot know. The next one does: its heartbeats name the clients whose retries it holds back, and their claims last a lease from the last such heartbeat.

## Results

[The manual](../speed/earlier-figures.md#many-claims) has the runs. A million idle claims meet their target of 0.2 cores and no log. Release 0.3 also lost 8,274 of them in one run.
When the holders of 300,000 claims reconnected, other workers fell from 2,296 jobs/s to about 30 before this change. After it they had 4,849, at worst 3,295 in 5 s, and then over 4,900.

**A join misses its target of 90%.** The worst 2 s are no better than 0.3's. They now come in the first 6 s, and the rate then recovers, while 0.3's stays low.
The runs were noisy: the same figure was 43, 92 and 82% before the join, and the host was short of processors in the third. The dip was not profiled. Its time suggests the move of the bag's replicas and leader, or of the clients.

The fault check with small thresholds failed its 5 s bound three times with this change. A retried claim was then reported at once, which cost entries, so it now waits like any other. That was not the cause:
the build without this change failed too, and the test passed once that mode's admission windows were wider than 2 to 16 calls.

## What is left

- A dead worker's claims are still logged twice a second while their lease runs down, and so are those of a gateway that is silent for over a second. A claim with a maximum age is logged 40 times in that age.
- Claims from before cluster version 4 keep the old protocol, and its cost, until they end or move.
