# Fan-in

## The problem

Twenty conformations of a ligand, and then a reduce, took 23 lines with a polling thread. With a counter, one parked part meant that its ligand was never reduced. If the poller counted parked parts, a `requeue` took the counter to 21.

## Options

| Option | Why not, or why |
|---|---|
| Each member's finish adds to a counter | Every worker would have to know of the group, and a cancel or a parking runs no client. |
| The last job is written at once, and its worker hands it back until no member is left | It polls, once for each open group, and a plain `in` would get it early. |
| Shards know members by a hash of their fields | An equal job outside the group would count, and every removal in the bag would cost a look-up. |
| **A member has a note that names its group** | Chosen. Notes already follow a job through claims, tries, delays, parking and priorities. |

I first listed the commands that end a member. That list was out of date within the hour, when the best N began to drop tuples. So the shard counts the notes that a command takes and puts, and what is missing has ended.

The last job is a delayed tuple without a timer. So `count`, `wait`, `cancel`, backups and the closing of a part needed no change. Its delay on the wire is one that release 0.3 refuses, since that ignores unknown keys and would have stored the job at once.

A member's results may go to a third shard. Its report therefore waits in the ledger until they have arrived, which costs up to a tick. Holding it in the outbox would have made other finishes wait for that third shard.
An `out` of a group goes to one shard, which posts the rest. Otherwise a lost gateway could leave a last job with no members, and a `wait` that never ends.

`models/fan_in.pml` holds in 614 and 1,738 states, and its four broken variants fail. It has one shard of members, and no leaders.

## Where it meets other features

| With | What happens | Tested by |
|---|---|---|
| Wide bags | A finish's members stay on its shard. An `out`'s members, and every last job, go to their homes. | The simulation |
| Keyed spaces | Members lie on many shards, and each reports its own. | The simulation |
| Priorities and delays | A member stays one. | `TestAMemberStaysOneWhenItGetsAnotherPriority`, the simulation |
| Moves to another space | A member stays one, since [bug 901](../bugs/901-last-job-runs-early.md). | `TestALastJobWaitsForMembersInAnotherSpace` |
| `cancel` | A member has ended, and a last job never appears. | `test_groups.py` |
| An emptied space | Records and notes go with it, and late reports are dropped. | `TestAnEmptiedSpaceForgetsItsGroups` |
| A full disk | The write is refused whole, or waits for its members' shard. Reports wait. | The simulation, the fault check |
| A backup | It has the notes, records and reports. | Only argued: they are in every checkpoint. |
| A restricted token | A group is an `out` or a `finish` in one space. | Only argued |
| `recover` | Groups are [counted again](recounting-groups.md). | The simulation |

## Cost

Three nodes and the client shared two cores of a busy machine, with 20,000 groups of 20 and one result for each member. These are three runs each.

| Jobs a second | Plain | In groups |
|---|--:|--:|
| Written, 20 to a request | 303,000 to 382,000 | 73,000 to 99,000 |
| Run by `Work` | 156,000 to 205,000 | 61,000 to 79,000 |

I did not profile that. The likely cause is that each member has a record of its own, where one for each run would do.

**Wrong guesses.** Groups first had random IDs, drawn off the loop, and the simulation no longer replayed exactly. And I assumed that checkpoints saved the count of delayed tuples in every space, but they did so only where there was a timer.

## Left

- One note for a run of members.
- A group is one request, so it has at most 262,143 members.
- A script under `shardline work` cannot print a group, unless it is a persistent child.
