# Members, heartbeats and the catalog

The problem: 1,000 nodes must know who is alive, who leads what and where replicas belong, with no cost that grows with the
square of the cluster and no master on the path of requests, while three nodes must replace a frozen leader within a second.

The alternatives below were weighed on paper unless a figure is given. Real-process figures come from a 32-core machine that
other work kept at a load average of 40 to 140, so they are upper bounds.

## Three kinds of traffic

- **Heartbeats** pass only between nodes that share a group. Placement breaks ties towards the same nodes, which keeps that
  number small.
- **Reports** go from every node to the catalog's leader, which answers with the log entries and leaderships that the node
  lacks. The interval grows with the cluster, so that leader hears at most 500 a second. Gossip would spread this cost, but the
  planner needs all loads in one place anyway. Peers serve as a fallback when the leader cannot be reached.
- **Status** asks every member directly. It costs one message per node, and is true when the catalog is down, which is when it
  is needed most.

In simulation (`go test ./internal/core/cluster -run Large -v -nodes 1000`), 1,000 nodes with 1,000 shards were started 10 ms
apart after three had founded the cluster, so nearly every replica had to move. All were ready 11.4 s after the first start
and balanced at 14.1 s. The median idle node then sent 60 messages a second and the catalog's leader 559. That was before quiet
nodes slowed their heartbeats, which took the median from 60 to 22 (measured with 60 nodes).

With real processes, three nodes and 64 shards were ready in 0.40, 0.44 and 0.40 s, and 200 nodes with 256 shards in 10.9 s.

## Founding

The usual way is a one-voter catalog that grows. It leaves a moment at which the cluster hangs on one disk, and takes a
snapshot and two membership changes per voter. Here the founder collects hellos, writes the first catalog with everyone in it,
and every group starts with all its voters.

A new identity at a member's address replaces that member at once. So that a late hello or a wrong `--advertise` cannot evict a
living member, the catalog's leader first sends a ticket to the address and waits for it to come back.

The first run with 200 processes left 421 open files on every node: each had walked through its whole `--join` list while the
founder was starting. Now a joining node asks four addresses, and one more every half second.

## A peer is up while echoes advance

"Heard from lately" is wrong in two ways. A leader that can send and not receive looks alive, and messages that were in flight
when a connection closed revive a dead node for another time-out. Each heartbeat therefore echoes the serial of the last one
that came the other way, and only a newer echo counts.

Longest wait of any client at 4,000 jobs/s, one run each: 88 ms with the busiest leader killed, 696 ms with it frozen. After its
return, 88 and 152 ms.

## Idle cost is waking up

An idle node used 3.3% of a core, against a target of 2%. I expected heartbeats. The profile showed almost no code of ours:
it was 830 context switches a second, caused by 50 ticks a second and the runtime's threads that wake with each.

| Idle node | A tick every 20 ms | Five ticks every 100 ms while quiet |
|---|---|---|
| 3 nodes, 64 shards | 3.3% | 1.8% |
| 13 nodes, 13 shards | 3.9% | 2.3% |

My first test for "quiet" counted Raft messages, and was never true on three nodes, because the Raft host has one idle replica
after another speak up. It now counts applied entries and changes of leader.

## Leaders

Busy leaders are placed by load and the rest by count. The first rule moved any busy leader whose move evened two nodes by a
quarter. In a real campaign it moved a leader 15 s in: a shard at about 500 commands a second had crossed the line to "busy", on
a node with half the load of the busiest. That move could help nobody, so now only a shard's busiest node sheds load. A shard
that hovers at the line on the busiest node can still move once, late.

## A storm of dials

With 1,000 processes on 20 machines, a keyed campaign through all of them as gateways brought the cluster down. Each gateway
dialled every leader, the handshakes missed their 1.5 s, were thrown away and dialled again, and the good links were closed as
silent. Now a node's first 32 links are dialled at once and the rest four at a time, with a wait that doubles, and a node with
over 128 connections gives each 9 s. This does not remove the cause: open takes through N gateways over N leaders still need N²
links. The workers had been given 20 addresses and had learned the rest. With learning off, one run was verified at 5,910 jobs/s
with no election, so clients now learn of 32 fixed nodes only. Neither change has been run again with 1,000 processes.

## A fence that was not needed

I first fenced membership changes with a term in the catalog, so that a leader with an old view could not re-add a deleted
replica. The Raft host names replicas by the log index that added them, which makes that merely wasteful, so the fence went. A
new leader only waits for fresh news of the catalog before it steers.

## An interrupted drop

A drop that lost its client and its node left a space that was listed but refused on some shards, until someone ran it again. Forgetting the space
first would have let a node with an old catalog go on serving it. So the drop is now first noted in the catalog, as an ordinary setting, which needs no
new format. The node that leads shard 0 finishes any note that it finds; if every node did, a shard that is down would link all of them to every leader.
`sim.TestAnInterruptedDropEndsByItself` kills both at twenty moments of a drop.

## A folder that returns while it is being replaced

A server test that empties a folder, and then puts the old one back, began to hang in about one run of ten. It had always raced with the end of the
replacement, and now sometimes lost. A replaced member is forgotten only once its successor holds all its replicas. With the successor gone and the old
folder back at their common address, that never happened: the node ran, but `status` called it down, and its shards stayed short of a replica. With
`--replicas 1` the old folder is the only copy, so making it start afresh was no answer. The catalog's leader now gives it its place back after 2 s
of reports with no word from the successor.

A scripted test stops the successor at every 15 ms of its first 600. Without the fix 71 of its 80 cases fail, and with it three still did. In those, the
successor had been promoted before the old member was seen to be down. Two of four voters then had one address, so one machine's loss stopped the shard.
A replaced member is now removed as soon as its successor has spoken. The server test now waits for the replacement to end, as it had meant to.

## A node that could not reach the catalog's leader

On real machines, an 18 s partial partition failed a `space create` three times, each saying after 5 s that no majority could be reached. One could. Calls to shards have relays, but a
node's asks went only straight to the catalog's leader. Faults on one machine had been too short to show it. An ask that is late now also goes through a neighbour, which
forwards it once and keeps nothing: a relay that retried by itself could create a space again after it had been dropped. Commands on spaces also wait out a lost majority now (b82e7f3).
