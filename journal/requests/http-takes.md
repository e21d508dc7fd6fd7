# HTTP takes whose node or caller has gone

An HTTP request runs on a session inside its node. So, unlike a library, it cannot move to another node and ask what it has won.
And a caller without an ID cannot ask either. Either end can therefore be gone when a waiting take finds its tuple.

## The node has gone

| Option | Result |
|---|---|
| End the waiters before a stop | Needed for a clear answer, but does nothing for a crash. |
| Have leaders drop a node's waiters when its connection closes | Not built. It misses power cuts and partitions, and races with the write. |
| Try the take once, and wait by reservation after a miss | Not built. It logs one more entry for each waiting take, and leaves an attempt undecided on a node that is cut off. |
| Wait by reservation in the pattern's shared pool | Not built. One `Reserve` would stand for all of a node's takers, so they would lose their order, and `status` its count. |
| Wait by reservation, with a `Reserve` each | Kept. Three stops and a kill lost none of 210 jobs. |

A take that leaves matches behind gives a hint, with which the next one commits at once.

## The caller has gone

A write to a dead machine succeeds, and keep-alives need 10 s to find it dead. Waiting for the acknowledgement of the whole reply is no help: if none comes,
the reply may still have been read, and an undo could double the tuple. So the node first sends only `HTTP/1.`, with which every reply starts, and waits until that is acknowledged.
If it never is, the caller surely has no tuple, and the take is undone. The bytes go in two segments, since Linux may hold back the acknowledgement of one for 40 ms.
An interim `100 Continue` would do the same, but not every client expects one.

On one machine with three nodes, in two runs each, the median time from an `out` to a waiting caller's reply went from 3.9 and 2.9 ms to 4.6 and 3.6 ms. That is both changes together.
A take from a stocked bag took 1.6 ms before and after, apart from one noisy run.

## Behind HAProxy

The balancer acknowledges for its callers, so only its own probes find a dead one. The file gives them 5 s.

A node was paused six times while 300 callers hung up. These are the jobs lost in all:

| Nodes | File | Lost |
|---|---|--:|
| Old | Old | 11 |
| New | Old | 8 |
| Old | Old, with `option http-buffer-request` | 0 |
| New | New | 0 |

So the node's own check could not help there, as HAProxy had not seen the hang-up itself.

## What HAProxy still hides

HAProxy stops reading once its buffer is full of pipelined requests, and it needs 5 s to find a machine dead. An unnamed take loses a tuple that comes meanwhile. These were weighed with HAProxy 2.6, and none is used.

| Option | Result |
|---|---|
| `tune.bufsize 65536` | A hang-up was seen behind 40 KiB, and not behind 120 KiB. |
| `mode tcp` | Seen behind 40 KiB, and not behind 600 KiB. It does nothing for a dead machine, and a caller's connection would stay with a node that is not ready. |
| Send the reply's head, and its body only if the connection outlasts HAProxy's patience (`tcp-ut`) | Not built. Every take that has waited would last 5 s longer. With less patience, a caller that pauses while it reads loses its reply. |
| Have a Lua filter tell the node when the head is acknowledged | Not built. It could see only `fc_unacked`, which is also 0 before the head is sent. |
| Undo a reply that was never acknowledged | It may have been read, so the tuple could be taken twice. |

The node needs a sign that the caller's machine has received something after the commit, and a proxy that acknowledges for its callers passes on none. A take with an `id` needs no such sign.

Release 0.6 replaced this design: [every HTTP take has an ID](../bugs/1191-silent-tcp-balancer.md).
