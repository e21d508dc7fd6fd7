# Five voters, and changing their number

## The problem

With three replicas, a dead node and a reboot stop a shard, and [no rule can avoid that](vouching.md#a-dead-node-and-a-reboot). Five replicas already served then, but a cluster had to be founded with them. And no size returned from a power cut that one machine had not survived.

## Changing the number

A group's leader already steers to any list of voters, so only the catalog and the planner changed.

| Option | Verdict |
|---|---|
| Raise `Replicas`, and let the restore's code fill the groups | Wrong. Clients wait while any group has fewer than `Replicas`, and that code copies all groups at once. |
| **A second number, `GrowingTo`** | Chosen. `Replicas` stays what every group has. It falls at once, and rises when the last group has settled. |
| Allow any number | A group of one or two stops if its new voter fails, and a damaged node judges by the number whether it may start empty. So both the old and the new number must be at least three. |

Growth is paced like other moves. A plan to shrink can reach the log after the number has been raised again, so the catalog drops it. The command is a setting with a version, so a delayed one cannot undo a later one.

## Four of five after a power cut

Each majority of five has two members among any four. So if at most one disk has gone back unseen, four answers include a sound copy of every commit. [The earlier rule](vouching.md#two-bad-disks-of-five) waited for the fifth, since it allowed for two such disks.

| Option | Verdict |
|---|---|
| Go on as soon as four have answered | Machines boot at different speeds, so this would give up the second disk in every power cut. |
| Only if all four are in doubt | The first to reach its floor is sound, and then the other three would wait for ever. |
| **After 30 s, if at most one is silent or known to be bad** | Chosen. A power cut can tear several logs, so answers now say whether their sender has only rebooted. Those of 0.5 never say so. |

The price is one case: two disks of five go back unseen, and a third node is silent for 30 s. If those three were a write's whole majority, that write is lost. Seven replicas bear that too.

Four voters get no such rule. They may just have been three, whose majority the silent one and the bad disk can be.

## The model

With one bad disk every other answer is honest, so `vouch_members.pml` needed only more replicas. These searches have a disk that comes back empty.

| Search | Terms, and replicas that run | States |
|---|---|--:|
| Three voters become five | One, and one | 518,557 |
| Five become three | One, and one | 954,796 |
| Three become five | Two, and two | 112,505,940 |
| Five become three | Two, and two | 143,644,170 |
| Five swap one in a joint membership | One, and one | 18,978,727 |

The searches with two terms need `MEMORY_MB=20000` and a quarter of an hour. With two silent voters of five (`TWO_SILENT`) it fails.

## Checks

- 24 seeds of `TestTheNumberOfReplicasChangesUnderFaults` passed.
- The first run of the fault `vary-replicas` lost nothing, but broke the bound of 5 s in its third round, with a move and a wait of 5.0 and 6.0 s in a storm. Five nodes and the load shared three cores with Spin and other tests.
- On five idle nodes with 64 empty shards, growing took 2.1 s. With two of them killed, shrinking took 0.2 s.

## The default

It is still three. Five replicas are where [171](../open/171-five-replicas-break-the-bound.md) fails most, and both sizes have yet to be measured on the fleet.

## The timer was removed

A tester lost confirmed writes by the one case that the rule of 30 s gave up: [bug 3130](../bugs/3130-timer-decides-whether-a-write-survives.md). Four of five wait for the fifth or the operator again.
