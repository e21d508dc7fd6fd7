# A finish in one round

**This is a design, and is not built yet.** `models/waiver.pml` and `models/waiver_commit.pml` check it. A name in brackets is the broken variant that drops that rule and fails.
A rule without one is only argued. [A measured bound on its gain](../speed/one-job-at-a-time.md#why-the-waiver-is-still-not-built) says why.

J is the job's shard, B the best tuple's, and P a parameter's.

## The problem

A finish should cost one round trip to its gateway and one round of replication. [Wide bags](../wide/wide-bags.md) put its results on J, and let a gateway keep its workers on a shard that its node leads.
Two reads are then left. The next job's parameters can already be [read beside the commit](shared-tuples.md). But a keep-best is checked before it, which is a second round.

Prototypes that simply trusted the gateway's copies show the most that can be gained. With 3,000 workers on three nodes and round trips of 2.5 ms, the median take in a keyed space fell from 12.4 to 7.6 ms.
That figure includes the parameters' reads.

## What no design can do

Take two runs in which J and B cannot reach each other. In one, a finish commits on J, loses to the best tuple and is acknowledged, and then someone lowers that tuple. In the other, the tuple is lowered,
the finish commits, and its gateway and worker die. The keep-best must lose in the first run and win in the second. Let B's nodes restart just before the tuple is lowered, so that only their disks tell the runs apart.

So one of these must happen:

| Way | Its price |
|---|---|
| J's entry follows the check, and shows its outcome | Two rounds. This is today's precheck. |
| The write that lowers the tuple waits for J | A take on B waits for another shard's majority, which breaks the fourth promise. This is a mirror of B in J's log. |
| That write waits for J only until a lease ends | An answer relies on a clock. |
| **The check leaves a mark on B's disks** | A small entry on B, beside the commit on J. Chosen. |

`models/keep_best.pml` had already shown that the last way is safe. It was rejected because a call to B's leader and its commit take two rounds too. What is new is that **the caller need not wait for that leader to learn of the commit.**

## The design

### A waiver in place of the precheck

1. **The gateway guesses.** It sends the finish whole. If all of a command's effects on B are keep-bests of one narrow bag, and lose to its copies, it adds `LosesAt{Shard, Pattern, Version}`.
   The copies must have that one version, and have been fetched before the command was made. They need no check.
2. **J's leader gives that message a ticket** as it proposes the `Settle`, and logs it in the `Decision`. In the same turn it calls B with `Waive{From, Ticket, Space, Pattern, Version, Settled, Next}`.
3. **B's leader proposes the waiver if the bag still has that version** in its applied state [`NO_VERSION`, `BY_VALUE`], and no delivery of that ticket is proposed and unapplied [`DELIVERY_AHEAD`]. Otherwise it answers `Missed` and logs nothing.
   It needs no read barrier, since the entry commits only if there was no later leader.
4. **Applying it records the ticket,** whatever the version is by then [`UNLOGGED`]. B counts a message with a recorded ticket as received, and does not apply it.
5. **J answers once its own entry is applied, and the waiver is committed or the message has arrived** [`TRUST_COPY`, `ON_PROPOSAL`].

The bag had that version at some instant after the finish began, and the keep-best lost then. If the guess was wrong, or a leader fails, the message is delivered as it is today. So there is no new path for recovery.
B never waits for J, and no claim waits for B.

A ticket is a generation and a count, and never names two messages [`BY_POSITION`]. A leader logs `NextGeneration` before its first ticket, and `Renumber` raises the generation as it does the outbox's numbers. Raft's term will not do, since a restore starts it again.

### A follower sees the commit first

With three voters, an entry is committed once its leader and one follower have synced it in that term. So when B's leader has synced a waiver, it sends the caller a notice with the entry's term and index [`LEADER_UNSYNCED`].
It does so only if it and the caller's replica are a majority [`N=5`] and no change of members is under way, which is the test of `ConfirmedBy`.

J's leader counts the waiver as committed once all this holds of its own node's replica of B [`LEADER_ALONE`]:

- It has synced an entry at that index [`OWN_UNSYNCED`], with that term [`ANY_ENTRY`].
- It is still in that term [`ANY_TERM`]. An entry that came from a later leader can yet be overwritten.
- It could attest that term, so it is not in doubt.

Otherwise it waits for B's ordinary answer. This only reads what the node's log has made durable. No replica applies anything early, and the Raft library is not touched.
No client can read a waiver, so it does not matter that B's leader has yet to learn of the commit.

### A waived message is not sent

J's sender keeps a message with a ticket back until its waiver misses, two ticks pass, or a later message must go. A waived message at the head of the outbox counts as arrived, and is dropped as usual.
So a loser is logged on J only, and `wait` is held up for no longer than today. Before its next delivery the sender has B skip those numbers, with today's empty `Deliver`.

Each `Waive` also lets B forget. `Settled` is the lowest ticket that J has proposed and not applied, or still has in its outbox, whichever leader issued it [`PRUNE_BY_TERM`]. `Next` is the number of that outbox's first message.
One entry drops the tickets below `Settled` and moves B's count of J's messages up to `Next`, so that a late delivery cannot apply a forgotten one [`PRUNE_UNSKIPPED`]. B thus keeps about a tick's tickets for each sender, and need not refuse a waiver for a full disk.

### The claim's reads

These keep the early notice (`models/early_notice.pml`, `models/copies.pml`), with three changes.

- **A leader sends it for a `Settle` with messages too.** Otherwise a keep-best, or results that are addressed to a wide bag's home, would put it off until the commit.
- **The answer lists the shards that were really sent effects.** The notice covers all others, so it covers B only if the message was waived [`KEEP_EARLY_READ`].
- **The answer has the versions of the bags that the claim reads on J itself,** as they are once the entry is applied. The gateway names those bags in the command, and uses the copies that match.
  A wide bag may have a part on P, whose workers would otherwise read after their commit. The versions are left out if the finish has a pending update there.

## What it costs

Hops are between nodes, in series, for a gateway whose node leads J. The client's round trip comes on top.

| Case | With the precheck | With a waiver |
|---|---|---|
| The node leads B, or is one of its three voters. That is always so on three nodes. | 4 hops, 1 sync | **2 hops, 1 sync** |
| The node has no replica of B, or B has five voters and another leader | 4 hops, or 6 with five voters | 4 hops |
| The best tuple is on J, or there is no keep-best | 2 hops | 2 hops |
| A keep-best wins, or the copy is stale | Up to 8 hops and 2 syncs | Up to 6 hops and 2 syncs |

**So on many nodes, most finishes with a keep-best still take two rounds.** There the gateway keeps the precheck, which writes nothing. A gateway that only follows J adds two hops to each row, so workers must be steered to a node that leads a part.

A waiver logs each loser on J, and one small entry on B for each command. A node's log is shared, so B's entry needs a sync of its own only on a quiet node. There it may queue behind J's, and on loopback that can cost what the precheck did.
Sending finishes whole once cost 2.3% more processor time, with their delivery. So choose by measurement: waive where the round trip is long beside a sync, and keep the precheck when the gateway is crowded (`precheckPays`).

## Backups, recovery and upgrades

A backup takes its leaders' applied states, and J may have answered on a waiver that B's leader has not applied. So from `PrepareCut` until the cut ends, a leader sends no such notice, and it is prepared only once the earlier ones are applied.
Tickets are in checkpoints, on both sides.

If `recover` takes B back, a message that J still has is delivered, and may then win. That is one of B's lost writes. If it takes J back, new tickets have a higher generation.

All of this needs cluster version 4. Clients see no change.

## Options that were dropped

| Option | Why |
|---|---|
| Mirrors of B and P in J's log | See the first table. They are no safer where all shards share three nodes, since one dead node and one damaged replica stop J alone. |
| B's leader remembers its checks, and logs them before the next write | A new leader has forgotten them, and an acknowledged loser wins [`UNLOGGED`]. |
| The keep-best is checked when its job is claimed | One that is lowered while the job runs must be beaten, as it is today. |
| B waives whatever loses to its present tuple | The keep-best is right, but the claim's early read may be of an older tuple than it lost to [`BY_VALUE`]. |
| A follower of J answers the client, and the precheck rides on its call to J's leader | Also two hops, with no entry on B, but only if one of those two nodes leads B. Clients could see results before J's leader does, so its reads, leases and backups would all have to allow for that. Not modelled. |
| Each replica of B notes the check on its own disk | Two hops from any node. But a note on one replica proves nothing, so all three must answer, and notes must survive changes of members and old disks. That is a second consensus protocol. Not modelled. |

**My first version was wrong.** It let B's leader propose a waiver behind a lowering write and a delivery of the same message. The keep-best then won, which is allowed, but the claim kept its early read and so missed its own finish's effect.
Spin found that in 25 steps [`DELIVERY_AHEAD`].

## Order of building

The first three need no wide bags, and can be built side by side and measured in a keyed space. Paths are under `internal/core`.

| Piece | Files |
|---|---|
| The claim's reads | `gateway/{notice,claimreads}.go`, `leader/{notices,settle}.go` |
| Waivers, answered at B's commit. That is already one round where one node leads both shards. | `command/waivers.go`, `machine/{waivers,outbox}.go`, `leader/{waivers,senders}.go`, `gateway/{precheck,merge}.go` |
| The notice of a sync, its test, and the rule for backups | `consensus/{synced,backup}.go`, and the link's notice |
| Steering workers to a node that leads a part; the choice between waiver and precheck | `gateway/{stock,balancer}.go`, `cluster/placement/clients.go` |

Updates of wide bags change `machine/outbox.go` and `leader/senders.go` too, so those two pieces must take turns. The simulation needs a workload that lowers and takes the best tuple while finishes run. Without that, no broken variant here shows.

## The models

`waiver.pml` holds in 543,914 states, with two finishes on one J, three other writes, and one election on J. `waiver_commit.pml` holds in 150,341, with one place in the log, five terms and a fixed membership.
They are not checked together, or with the models of the reads.
They leave out merged and refused groups, retries, carriers, the reads on J itself, old disks, copied folders, backups and recovery. The simulation must cover those.
