# When a node may go

The problem: three scripts against the first release each lost a shard to one failure. `node drain` exited with 0 in the middle of a copy,
`node remove` accepted a node that still held 16 replicas, and two moved nodes were dropped before the empty ones at their old addresses had
anything. Each had judged from a plan or a label: the catalog's wanted voters, the state "draining", the state "replaced".

## What counts as costing a copy

Read literally, every move costs one, since four voters become three. The options, weighed on paper:

| A voter may go when | Verdict |
|---|---|
| There are more voters than wanted | The release's rule. A successor that died just after its promotion still counted. |
| A full set of the others is caught up | A drain could never end while an unrelated replica is down and there is no spare, though the move loses nothing. |
| Its own successor has caught up and still answers | Chosen. A successor is a wanted replica added since the last move ended. |

A replaced voter used to go at once, as worthless. But a silent node may only be moving, so it now waits for its successor.

## What a command may believe

The catalog's `Settle` is a leader's word that a committed membership equals the plan, so "no group holds this node" is the right test, and it
covers the catalog's own group, which the old drain left out. Reading the code showed four ways in which that could be false or become so.

- The leader alone had applied the removal. If it then died and the old node was wiped, two of what they took for four voters remained.
  A leader now waits until a majority has it on disk. I first waited only until they had applied it, which a test with a stuck disk showed to be too soon.
- A plan made before the drain could be applied after it. The catalog's leader drops such plans. Doing it in `Apply` would have made released
  replicas disagree with new ones.
- A new leader steered after any news of the catalog, which could be a late message. It now makes a linearizable read, and only if there is something to do.
- A deposed leader could settle with old members. Its report is ignored once a later leader is known.

`remove` now waits for dead nodes too. A node that does not answer may be paused, and an operator who sees 0 wipes it.

## What the simulation found

It counts, in each committed membership, the replicas that have ever had a copy. Counting only those that have one now would blame a leader for a disk
that was wiped a millisecond before. Seed 261 of the first 400 broke my first version: a silent voter made way for a learner, the plan changed, and the
learner was dismissed as having no vote. The order below ends that case.

## Vote first, or remove first

I first let a silent, replaced voter go between its successor's copy and vote, as a removed one does. No copy is lost by that, and yet 2 of 900 seeds
stopped for good: the group was two voters and a learner when one of the two lost its disk, and the moved node came back to find itself removed.

| Order | One fault in between | Stages of 40 that need help, 15 ms apart |
|---|---|---|
| Remove, then vote | Another disk is lost | 4, and nothing can help |
| Vote, then remove | The successor vanishes, and the old folder returns after a reboot | 5, and `node vouch` helps |

The vote now comes first, and the second gap is closed in vouching. Joint consensus would have done that too, but released replicas cannot follow it.
The stuck replica had answers from two of four voters, which in general is too few: they miss what the three voters before had committed, if one of the two
is the newcomer. Two of those three meet every majority of both memberships. So a membership now names its last promoted replica, and a majority of the others
is enough. Spin finds no violation when the disk that goes back is an old voter's (7.7 million states) or the newcomer's (9.3 million), and still refutes `HALF`.
That also ended the reason for letting a removed, silent voter go first, so there is one order for all. The change also showed that `status` hid a replaced voter, and so called a shard of four voters whole.
