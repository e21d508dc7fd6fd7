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
