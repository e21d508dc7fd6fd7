# Copies of a data folder

**Problem.** Two cases lost acknowledged data on release 0.1, with one disk of three at fault.

- A folder was copied to another host and used there. The old copy was then started on its first host, whose mirror still agreed with it.
  Up to 50 of 50 outs vanished.
- A copy was started beside the running original. Each peer listened to whichever address had spoken lately, so two majorities existed.
  4 of 50 outs survived.

The mirror proves only that nothing later happened on this machine. What happened elsewhere is known only to the peers.

| Option | Why not, or why |
|---|---|
| Always ask the peers, and drop the mirror | A restart with one node down would stop its shards. It also leaves two running processes unsolved |
| Record starts in the catalog | The catalog needs vouching itself after a power cut, and tuples must flow while it is down |
| A new start at every restart, with the mirror | Two processes that both trust themselves can each claim it from a different peer |
| Tie each peer to an address | Moves are legal, and a copy keeps the original's `--advertise` |
| Gossip the whole table of starts, and drop messages until it is merged | After a power cut of n nodes, each table changes n times and goes to every peer |
| **A start is a ballot, taken only by a process that needs vouching** | Chosen. The answers that vouch for it are also the promises that shut the old one out |

`internal/core/consensus/starts.go` has the argument, and `internal/core/cluster/stamp.go` the one test that every message passes.

**The mirror had to change too.** Two processes with equal folders and equal mirrors cannot be told apart, and each may reach a
different peer (`COPIED_MIRROR`). So a mirror is locked while in use, and names its machine's boot and its own inode. Tying it to the
advertised address was simpler, but then a node that only changes its port could not rejoin while another is down.

**Starts live in the log,** as State records under group numbers from 2^31, marked as removed. A file of their own could be older than the log
in a copy, and would need its own mirror and its own ordering before acknowledgements. Release 0.1 carries such records along
unread, so a node can still go back to it until the cluster version is raised.

**Remembering is not enough for five.** The member that was silent can count the old process's vote together with one from a peer that
knows better. Spin finds two leaders in one term unless votes bring starts (`SILENT_VOTES`), and unless the candidate then drops what it has
counted (`KEEP_VOTES`). Two more cases were found by argument. A member that joins later learns from the snapshot offer and the
membership entries, which has a test. A peer whose own disk is rolled back learns from the answers that vouch for it.

| Search | States |
|---|---:|
| `twins -DSTARTS=3` | 4,435,459 |
| `twins -DT=3 -DSTARTS=1` | 1,852,135 |
| `twins -DN=5 -DRUNNERS=34 -DSTARTS=1 -DEMPTY` | 5,913,239 |

`twins -DT=3 -DSTARTS=3` did not end in 100 s.

**Which twin stays** bears only on liveness, and my first rule was wrong twice.

- If peers are loyal to any process that speaks, a partition can leave each twin with one peer and neither vouched for, for ever. So loyalty
  is only to a process that has been vouched for.
- A node that shares no group with the original, such as a gateway, has seldom heard from it lately. It accepted the copy's start and so
  deposed a healthy node. Letting it follow the copy's address without recording the start was no better: its calls then went to
  a process that leads nothing. Now it leaves the choice to the nodes that expect to hear from the original.

**Checks.** Both cases keep 50 of 50. With starts not remembered, 6 of the 8 scripted simulations fail, and with a copied mirror trusted, 4.
Forgetting starts at a restart is caught by the cluster's tests and the fault check, but by none of those 8. The fault check caught its three planted
bugs within 40 s each. 300 seeds with these faults in every round started 729 copies, and all passed. The simulation's count of copies
first failed 10 of 600 seeds, because it did not look at replicas that only a twin held.

**Limits.** Starts count from cluster version 2. A mirror that release 0.1 wrote has no place and is trusted, or an upgrade with one node down
would stop its shards. A clone of a whole running machine, memory included, is the same process twice. A sole voter has no peer to remember anything.
