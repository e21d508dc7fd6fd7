# Streams and followers under faults

Bugs in how nodes talk, all found by testers who had not written the code. None gave a wrong answer; each stopped progress.

## An outbox could not cross a partial partition

With A and C cut apart and B reaching both, every shard keeps its majority, but a finish on a shard led by A hung if its results belonged on
one led by C. I had relied on clients moving to a node that reaches the leader, and an outbox cannot move. A silent stream now goes through
another replica (`link/relay.go`).

That left a node that sees none of the target's replicas, only a neighbour of its own. It now tries that neighbour too, both as a relay and to
learn who leads.

## The relay then flapped

The first relay took turns between the two ways every 300 ms of silence. Once a round trip took longer than that, batches on the new way
overtook those on the old, the leader saw a gap, and the stream started again for ever. Now a stream sends an echo by the other way and
switches only if that is much quicker than the silence has been long.

## Resending a backlog cost the leadership

With 1 MB tuples, a new epoch sent its whole backlog in one turn. The turn was long enough for the node to be taken for dead, which started
another epoch. At most 8 MiB of tuples are now on their way to one leader.

## One large tuple for 6,000 readers

The leader encoded it once per reader, 6 GB in one turn. An answer can now say "the same tuples as the last", and equal reads of one turn
share a call.

## A thawed follower stopped its leaders

On real machines, after a 20 s partition healed, leaders went silent for up to 50 s and grew to 8 GiB. The first guess was the link's resending.
A profile showed Raft: every read sends a heartbeat, the returning follower answered thousands at once, and for each answer Raft built that
follower's next megabyte of entries again. The stuck leader then looked frozen to its own leaders, so it spread. Raft now sees one heartbeat
response a tick from a follower that is behind. My first two regression tests passed without the fix, because the repeated appends are dropped
before they are sent. The third counts allocations, and fails without it.

## A client's patience

A client grows more patient each time it leaves a silent node, so that an overloaded cluster is not hit by reconnections. Five frozen nodes in a
row then cost it 10 s. Capping the patience broke the test of slow nodes (278 dials where 4 are allowed), and so did a ping on connecting (15).
What passes both is to lower it when an ordinary reply comes promptly.
