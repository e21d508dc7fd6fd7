# Shortcuts that broke promises

A review of the first release found five faults in the request path, and an outside check a sixth. Each sat in a
shortcut for large bags or for speed. All fixes leave the log's format alone, so released replicas follow them.

## Updates and the oldest match

Updates in a bag of over 32,768 tuples shared one pick, whose fallback was the bag's end. The second update therefore changed
the first one's result. Reading the code showed two more cases: updates that had waited for a match did the same in a bag of
any size, and an update passed over a match that was on offer to a taker.

| Option | Verdict |
|---|---|
| Fall back to the tuple after the pick | Right, but a hot counter would make every replica scan the rest of the bag |
| Let `Update` carry sightings, as `Finish` does | A released replica ignores them there and would diverge |
| Keep the pick, and put the second match in `From` | Chosen. A pattern's group keeps that search, so a hot tuple costs a step |

A take had the same fallback. If an update replaced its pick, it took the result ahead of older matches. It now searches on from its pick.

A gateway dropped a keep-best that lost to a read, and a new tuple could answer that read before the search reached an older one.
The review proposed a new kind of read. Instead, only a search answers any read that does not block, which also mends released gateways.

## A job that nobody has seen

The gateway learns of a finish's next job only with the answer. An early notice from the leader would be simplest, but a
released gateway takes any notice for the answer. So the leader pauses that lease while the finish waits. If the call is withdrawn,
it hands the claim to the gateway, which knows whether the worker died. A dead gateway's unseen job returns after six leases and
the 2.5 s that a leader takes to drop its session.

## Workers that move

The review proposed numbering a client's connections. That needs both libraries, and does nothing for released ones. It also fails when
a new leader hears only the old gateway. Instead the leader keeps each gateway's word apart.

The first version told the old gateway to stop only once it reported the worker gone. A test of random moves broke that: the old
connection stayed half open, the new gateway died, the leader changed, and the claim ended after one lease. Now the leader tells
the old gateway as soon as it hears both. In doubt the claim gets six leases. One gap is left: a gateway that dies before any leader
has heard of its worker cannot be known.

## `FinishAndTryClaim`

It returned nothing when the gateway wanted the worker elsewhere, and also when the leader's search had to wait for the disk. A finish
now waits for that search. Never declining would have let jobs on far shards starve, so a declined finish carries a hint. The library then
claims for up to 100 ms, and at last makes one attempt on its own shard.

## Oversize commands

Sightings repeat their updates' patterns, which took a legal finish past 8 MiB. Naming updates by index would change the format.
Sightings are only hints, so a command sheds them until it fits, and replicas then search for themselves. A constant expression
proves that the rest fits. Fuzzing near the limits found one more fault: `wait` refused a legal pattern whose first field was nearly 1 MiB.

## Small thresholds

A build tag would compile everything twice in CI, and an option would have to be passed through five layers. An environment variable
that is read at start-up reaches node processes and simulations alike.
