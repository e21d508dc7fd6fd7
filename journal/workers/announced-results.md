# Announcing results to the nodes

Release 0.6 has [replaced this design](order-of-results.md).

A script's result waits [a second for a late signal](late-stops.md). In 0.4 its slot went on, and a next script that read over HTTP [missed it](../bugs/926-earlier-results-over-http.md).
The first fix had the slot idle for that second. Eight slots then did 7 instant scripts a second in place of 400, and the cases of 992 and 1023 timed out.

## The design

Before its slot goes on, the worker sends patterns that cover the job and its result to its node, which passes them to all members. Once all have answered, each holds up the HTTP requests that could match, until the worker withdraws the announcement.
Nothing is logged, and every failure falls back on idling. `models/announcements.pml` checks it.

- A node cannot tell a job from a stranger, so it waits four seconds at most. Otherwise a collector's scan would wait for a finish that waits for the collector to free a disk.
- So the worker stops the job beside a result that takes longer, and hands it back. That job has run for under four seconds. Half a second after a result is due, its slot starts no more jobs, so short ones are never stopped.
- A library in a container cannot reach the gate either. Its connection is younger than the announcement, so other requests wait only for those that are older than their connections.
- A restart forgets announcements. A file in the data folder has their spaces, names and types, and the next process waits those out.
- A take that has matches enough does not wait. Otherwise a collector would make one request a second. A library's `rdp` only holds back its "none". Its `inp` waits, since [running it as an `in` lost tuples](../bugs/1690-dead-inp-takes-a-later-result.md).

## Numbers

These are jobs a second from start to exit, with three nodes on the same three cores, on a machine whose load was 70.

| 1,500 instant scripts in 8 slots | Two runs |
|---|--:|
| Announced, which is the default | 109, 72 |
| `--ahead` | 150, 84 |
| `--signal-grace 0`, which stores first and has no witness | 264 |

So the witness is now the larger cost. The others are a second's wait for strangers' matching HTTP requests and commands, three messages to or from each node for each script, and the idle second while any node is down.

## What else was weighed

| Option | Outcome |
|---|---|
| Store at once where nothing shows a signal | Argued only. There is [no such proof](late-stops.md#looking-for-evidence): a witness misses a signal to one process, and a zombie's masks miss its children's handlers. It brings back [386](../bugs/386-quick-script-stopped-by-its-id.md). |
| Hold a result for less time | Argued only. It shortens the waits, and stores more stopped jobs as done: 0.25 s was the grace of release 0.3. |
| A provisional finish, for which requests wait at the shards | Argued only. It would not need every node. But it needs a commit on each result's shard, and holds up every library's reads too. |
| Store first in persistent children and the libraries' loops | Measured with `ahead=0` and three Python processes. Empty jobs fell from 5,700 a second to 150, and jobs of 10 ms from 237 to 88. It was rejected. |
| Announce their results too | Argued only. Any such design needs a round trip between two jobs, and here messages to every node for each. |
| Have an HTTP read recall what all loops hold | Argued only. Each such read would wait for the slowest of thousands of workers. |
| Give jobs an HTTP address of the gate, or a proxy variable | Argued only. Scripts name a node's own address, as the manual does, and many clients ignore proxies. |
| Catch a job's `connect` with seccomp | Argued only. That forbids setuid programs, and misses a container daemon's connections. |
