# The seeded simulation

`internal/verify/sim` runs the production core of a whole cluster on one goroutine, in virtual time. A seed picks the cluster's shape
(1, 3 or 5 replicas, 1 to 16 shards, keyed or not), the work, up to three rounds of faults and every delay. After each round the
cluster must mend itself and end every request that can end. At last, what it holds is compared with what its clients were told.
`internal/verify/sim/world` is the machines, disks and network; the tests of `internal/core/cluster` run in it too.

## Keeping it deterministic

- Clients and faults are coroutines (`iter.Pull`), so they read as straight-line code and still run in a fixed order.
- Pebble compacts on its own goroutines. Nothing in a run may depend on which of its files exist, so faults pass them by: a
  checkpoint happens whole or not at all, and damage to the store means losing all of it. Torn writes, crashes inside a write,
  full disks and flipped bits strike the log, the identity and the catalog.
- Pebble's crashable file system can keep a random part of unsynced data, but it walks a map while it draws, so one seed gives
  different files. The world records unsynced writes itself and replays a seeded choice of sectors.

`TestReplayIsExact` runs seeds twice, once with logging, and compares a hash of the time and size of every message and the bytes of
every reply.

## Bugs found

Seed numbers are of the commit on which they were found. Any change to the code changes what a seed does.

| How it showed | Cause | Fix |
|---|---|---|
| Seed 331: two live replicas never elected a leader. | A heartbeat from a short earlier life of a node arrived late. Its boot ID was taken for the new one and the true one for a former one, whose heartbeats were then ignored for good. | A boot ID counts only in a heartbeat with a fresh echo. No list of former IDs is kept. |
| Seed 718: with one replica, writes worked and every read hung after a move. | Raft answers a ReadIndex only on a follower's response. Rounds in flight when the last follower was removed were never answered, and filled the limit of four. | A leader that becomes the only voter with rounds open starts a new term. |
| Seed 2691: two shards never had a leader. | Two founders were cut off during founding and first saw a catalog that already moved their replicas away, so they never started the group, which then had no majority to move. | The catalog lists a group's founders until its first move ends. |
| Seeds 6941 and 9915: a node never rejoined. | Its folder was put back to a time before its ID had joined, and that ID had been replaced since. The catalog refused it, and the node ignored the refusal. | It takes a new ID. |
| Seeds 986 and 1114: a node that could not join said that no member had answered. | Members had answered, but the catalog had no leader. | The message says so. |
| Cluster tests: a node never became ready again after its replica was moved away. | The deleted replica's last word was "no leader", and the catalog's leader tells of each leadership only once. | The node asks the shard's replicas. |
| Cluster tests: `node remove` sent to the node itself got no answer. | It stopped on the news of its removal, before it had answered. | It stops 250 ms later. |

No seed has shown a wrong answer, a lost tuple or a job counted twice.

Other failures were the simulated operator's fault. It removed a node under an address that the catalog had not yet heard of, and
it moved all nodes so often that two of them knew only each other's old addresses. Nothing can mend the second but a name that stays
put, so simulated nodes now also have one such name in `--join`.

## The long run

Seeds 1 to 10,000 took 22 minutes on at most 12 busy cores: 44 hours of simulated time, 35 million requests, 1.26 million jobs,
8,346 harmed disks, 271,000 elections and 112,000 snapshots. Five failed. Two were the bug of seeds 6941 and 9915 above. Three were the
referee's: it took the time that its operator spent for time in which the cluster was whole, and it missed a late `finish` that
was sent, and rightly refused, during the last scan. All five pass on that commit with the fixes.

On later code, 3,000 new seeds failed twice, both times because a simulated client kept dialling machines that had been removed. After
that was mended, 600 more passed, and 60 of them were replayed exactly. The 10,000 were not run again.

## Two bad disks

With five replicas, now two runs in nine, two disks may be harmed before the cluster is whole again. One fault rolls back all but one witness of a commit.
Seeds 40001 to 40600, 41001 to 43500, 50001 to 51800 and 60001 to 62200 harmed a second disk 1,130 times. With [answers in doubt](../cluster/vouching.md) counted
as sound, 2 of 400 seeds fail.

Of those 7,100 seeds, 60421 failed. A wiped node had rejoined and become the catalog's sixth voter when all lost power and a second disk was wiped. That wait
needs the operator, and `status` named the node. But the simulated operator never vouched for a node that had been harmed. It now does once the node has
started afresh, and still never for a folder that was restored from a copy.

## Can it fail?

Nine bugs were planted, one at a time, with `go test -overlay`.

| Planted bug | Seeds that failed |
|---|---|
| A cancel that is not logged | 97 of 100 |
| An open take that gives up an undecided attempt | 97 of 100 |
| The log is not synced | 59 of 100 |
| A late `finish` is accepted | 54 of 100 |
| One wake-up in eight is lost | 13 of 100 |
| Request records are left out of checkpoints | 10 of 100 |
| Reads skip the quorum | 0 of 100, then 5 of 200 |
| A rebooted disk is trusted | 0 of 100, then 1 of 200 |
| Open probes make one pass | 0 of 100, 0 of 200, 0 of 400, then 2 of 400 |

I had assumed that random faults would reach all of these. Three needed aim:

- A leader that is cut off steps down at about the moment that the others elect. So one fault now breaks only the others'
  connections, and readers keep asking without waiting for answers.
- An older disk does harm only if it was the one witness of a commit. One fault now arranges exactly that.
- A one-pass probe still leaves watches, which catch nearly every match. It takes a tuple that hops between shards, and links that
  slow down one at a time. Making the tuple hop faster hid the bug, because its next hop tripped a watch; it had to be slower.

The last two are caught so rarely that the 60 seeds of `make test` would most likely miss them. Only a long run speaks for them.

## Workers that work ahead

The simulated workers held a job or a few, so no run had a claim ahead that was swapped, returned or lost with its worker. The Go loop cannot run in the simulation, since it has
goroutines, timers and a real clock. Under `testing/synctest` it would have a false clock, but its goroutines would still race, and a seed would not replay.

So the loop's decisions moved into `depth.Gauge`: how many jobs to ask for, when to send finishes, and how long to hold a job. The library and the simulated loop both follow it.
The simulated loop has its own copy of the rest: the stock, halting, and a suspect's turn. It has no failing jobs, no handler's own calls and nothing of Python's supervisor. The fault check runs those.

The loops have seeds of their own, because new actors in the old runs would have changed every seed on which a rare planted bug depends. Beside the campaign's usual ledger and
its changing reads, they check that no job has more tries than runs alone, that every killer is parked, that no finish waits over 40 ms, and that a claim ahead leaves jobs for others.
A stopped worker stays connected, so a claim that it forgot would keep the campaign from ending.

600 seeds passed. They started about 144,000 jobs from a stock, returned 9,900, lost 2,600 with their workers and parked 1,026 killers. They found no bug in the product. Six seeds
first failed because the simulated slot, unlike the real one, did not look at its pipeline after its last job. Each of four planted bugs fails one of the first ten seeds.

## Not covered

Sockets, TLS, tokens, HTTP and the client libraries, apart from that planner; a busy node's second core; backups; indexes and bags too large for memory;
partial damage to Pebble's files. Requests that a shard has forgotten have one scripted scenario, not random ones.

## A removed node's folder, restored

With faults every 60 to 150 ms, seed 51743 of 1,800 failed because a node stopped with "this node was removed". Its folder had been restored from a copy of an identity that the operator had since removed. Stopping is
the documented answer, since a removed node must not rejoin by itself, so here the test was wrong. Its operator now empties the folder, as the message says. [The final check](final-check.md) reviewed that change.

## Four seeds of the upgrade

CI runs ten seeds of `TestAnUpgradeUnderFaults`. Four more of the first 200 failed: 13 and 174 on 6ed34e6, and 104 and 139 on 45e748e. Later changes shifted those two, so they were traced on that commit.

| Seed | How it showed | Cause |
|---|---|---|
| 174 | Two vouched voters never made contact. | [Bug 440](../bugs/440-power-cut-as-the-version-rises.md), a real hang. A power cut left a node at version 1 with its peer's start in its log, and it refused the peer's unstamped messages with unstamped refusals. |
| 139 | The cluster was whole only 0.25 s before the limit. | [Bug 444](../bugs/444-status-names-the-wrong-node.md). Most nodes showed a lost member at a sound one's address. The operator asks a random node every 4 s, and removed the member only when it met one that showed the catalog's. The seed passes on 45e748e with that fix alone. |
| 13 | The cluster never counted as whole for half a second. | [Bug 443](../bugs/443-copy-reported-as-stranger.md). From 7.55 s to 37.55 s, `status` warned of a stranger that was a member's copy, and had been destroyed by 7.81 s. |
| 104 | A space was listed after its drop. | A limit of version 1, shown below. |

In seed 104, a client sent one `space create`, with request ID 14631260842077997861, to two nodes. One ran it at 4.91 s under version 1, and so logged it without the ID. The space was dropped at 5.51 s, and the version rose at 5.76 s.
The copy reached the other node at 6.09 s with the same ID, of which the catalog had no record, and made the space again. Version 1 cannot keep that record: a replica of release 0.1 has no field for it and would apply
a repeat that the others skip. The guarantee that a create runs once therefore starts at version 2. So `raceSpaces` allows a space to return only if a running node had version 1 when its create began, or none knew of a later one, and only under an ID that is neither the first nor its heir's.
At first a node that was down counted as version 1, which an independent reader found too lax. Seed 104 passes on 45e748e with that first form alone. A planted drop that ignores a heir at version 1 fails the same 7 of 10 seeds as before.

The fault "replacement lost at its vote" strikes its second blow only from version 3 on, since older versions move a replica through four voters (bug 1). "New node lost at its vote" costs one disk, and strikes at every version.
