# Takes, probes and request records

The starting design had the leader name a tuple, log a "none" with the position searched, and have
clients run the commit protocol. These parts changed on paper, before any code. None was a measured trade-off;
each removed state or code.

## A "none" carries no position

The plan was for apply to check the tuples added since the leader's search, which needs one order across
all bags of a shard. It is not needed. The leader sees no match at some instant after the call arrived, and
that instant is the linearization point. What must be logged is only that late copies of the request take
nothing. If that entry commits, no later leader had acknowledged anything at that instant, so it also
replaces the read barrier.

## A take names spans, with a fallback

An entry names spans of sequence numbers, so a batch of 65,536 costs one span. Naming alone starves a taker
of a tuple that is updated all the time, because the named one is always gone. So if all named tuples are
gone, apply takes the first match stored since the leader looked. The hand-off behind an `out` is the same
command with no spans at all.

## The client's part of an open take is one assignment

The client does not talk to shards. It is sent an offer, copies it into its request, and sends the request
again. Every resend carries the last attempt, so any gateway settles that before it offers another. Open
claims use the same path. The starting design let a gateway abandon an attempt at a claim, which hides a job
for a lease and counts a failed try; a finish that claims the next job on its own shard makes that shortcut
unnecessary.

## One-shot reservations instead of credit

With credit equal to the number of waiters, a full bag on 64 shards answers with 64 offers per waiter. A hunt
instead keeps one request parked on each dry shard, and asks stocked shards only as often as it has takers.

## Every request has a library ID, named or not

A time-out must stop late copies of a take, yet leave its name open. Recording the cancel under the library
ID and the result under the name does both.

## A named open take waits for its home shard

This is open as bug 89. Two processes with one request ID must not take on two shards, so their attempts must meet somewhere. If every shard with a majority had to serve, on either side of a partition,
no such place could exist, and the second and fourth promises would conflict.

A tester who wrote none of it showed that this is only one reading. The fourth promise lets "a node on the minority side" wait, and at most one side has most of the nodes. Attempts that were recorded
on a majority of all nodes would meet the promise so read. That is a new protocol, with a write to over 350 of 700 machines for each such take. So the bug stays open for its cost. [An attempt](../open/89-named-open-takes-wait.md) with a majority of the shards was built, measured and not kept.

## Forgetting clients

A shard that drops a record raises a floor to that request's stamp and refuses unrecorded requests below it.
The first sketch locked out a take that had been blocked for longer than records are kept. The leader now logs
a record for each such waiter before it forgets anything.

## Updates in large bags

At first an `update` always searched at apply, on every replica. In a bag of millions with no index yet, one
update would have held up three nodes' loops for seconds. In a large bag the leader now searches first, a slice
at a time, and the entry names the match as a take's does. Updates inside a `finish` must be unable to fail, so
they still search at apply. Replicas index a bag that they update as it grows, but the first such update to a
large bag that was loaded some other way is slow.

## Open takes from a full bag

They run at about half the directed rate, and this part was measured. I expected misses and offers to be the cost. They are not: with hints, leaders logged about one command an operation.
The cost is that 512 workers' commands, the `out`s too, spread over 64 Raft groups, with 1.8 to an entry. In a profile, consensus and applying were 32% of a node's CPU, against 12% with one shard
on a node that followed it. The leader's search was 3%.

Two designs were tried, both in b2f3668, and removed. `bench wildcard --duration 8s`, in turn, with the servers on four CPUs and the load on four others, at a load average of about 60.
Each cell is thousands of open operations a second, and their ratio to directed ones.

| Design | Data in memory | On disk |
|---|---|---|
| As it is: 8 part-filled entries in flight for each shard | 113 (0.51), 104 (0.53), 109 (0.44) | 94 (0.53), 97 (0.55), 91 (0.67) |
| 2 in flight, so that entries grow | 107 (0.53), 105 (0.51), 120 (0.54) | |
| 1 in flight | 118 (0.55), 104 (0.54), 100 (0.55) | 125 (0.62), 94 (0.62), 82 (0.52) |
| Hints drift to shards that the gateway's node leads | 108 (0.53), 110 (0.53), 127 (0.55) | |
| That, and 1 in flight | | 101 (0.57), 88 (0.54), 90 (0.58) |

No median of the open rate moved by more than 5%. One entry in flight gave better ratios mostly by slowing directed takes.
Sending all of a gateway's takers to one shard until it is empty was not built. On paper it saves 30% of the entries, or under a tenth of the CPU, and it needs a count across a shard's bags with every take.
