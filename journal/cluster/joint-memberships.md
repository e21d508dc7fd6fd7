# Joint memberships

The problem: a move from the voters A, B and C to A, B and D must survive the loss of C, of D, or of both, at any moment. Both go together when D is C's machine with
an empty folder, when C was already dead, or when they share a zone. The move must also [cost no copy](leaving-nodes.md).

| In between | Majorities | Verdict |
|---|---|---|
| Four voters | Any three | The order of cluster version 2. The loss of C and D stops the shard. |
| Two voters and a learner | A and B | The loss of A stops it, although C or D is sound. Given up before. |
| Joint, only if C is down | AB, ACD, BCD | The review's proposal. It leaves the zone, since Raft ends a joint state only forwards, and that would spend C's copy when D dies. |
| Joint always, ending either way | The same | Chosen. |

Every majority of four voters is also a joint one, so the joint membership is never the worse of the two, and may last as long as four voters did. The only thing missing was the way back.

## The way back

Raft's library has none, but nothing in the argument forbids it. A replica goes by the last change that it has applied, and it is enough that the majorities of each two
successive memberships meet. They do from joint to old as they do from joint to new. So the entry that ends a joint membership is a plain removal of either node. If that is D, the
replica tells the library three things in one step: leave, add C, remove D.

A leader must not do that. The library tries to commit after each of the three, and after the first A and D are a majority. Commands are held back during a change, but a new leader's
empty entry may be waiting. So a leader resigns first. Spin shows the lost entry if it does not (`BACK_LEADING`).

A third ending, with all four voting, would spare a copy when the plan wants both C and D after all. I left it out: it is the state that this change is there to avoid, and a copy is only time.

## Vouching

The rule for a promotion carries over: a majority of the old voters meets every joint majority and every earlier one. A majority of the new voters does not do (`NEW_ONLY`), since it misses what A and C committed.

## What the model showed

`models/vouch_members.pml`, with two terms, two changes in a log, and a disk that comes back empty at any moment.

| Search | States | Result |
|---|--:|---|
| The disk is a staying voter's | 20.7 million | Holds |
| It is the successor's | 26.5 million | Holds |
| It is the old voter's | 9.9 million | Holds |
| It is a joining node's in a restore | 1.4 million | Holds |
| A and B can always elect one of themselves, which is the zone | 670,000 | Holds, and fails in the old order |
| So can a restore's first node and either other | 84,000 | Holds, and fails one by one |
| No joint step, vouching by the new voters, or leading on the way back | | Each fails |

Groups of five, and disks that go back to a later moment, are left to the seeded tests. The zone's test, which cuts both nodes' power at each change of members on any node,
failed at 12 of 39 stages in the old order and fails at none now.

## Where it is not used

A group with one voter gains nothing, and one with an even number is better off with one voter more. Those still promote and then remove.

My first version swapped only in a group that had all the voters it wanted. A restore of five replicas passes through three, and a machine that failed twice there left two of four.
So any group with an odd number of voters now swaps, if it has one that is unwanted.
