# Walking a million claims in steps

Waits, counts, listings and a new leader all need to go through a shard's claims, which change between turns.

| Option | Why not |
|---|---|
| Steps over each bag's list of runs | Ending a run moves the last one into its place, so a step can skip a claim, and `wait` would end early. |
| Copy the runs' pointers, and search off the loop | The copy still holds the loop for each run and each bag, and there may be a million of both. Whether a claim has ended cannot be read off the loop, so a count would not be that of one instant. |
| A list whose ended runs keep their links, for walks to follow | Anything that holds one ended claim would keep all later ones in memory. |
| **A list in order of creation, with registered walks** | Chosen. |

A walk goes from the newest run to the oldest. When a claim that it has yet to reach ends, the table shows it to the walk at that moment, and moves the walk off a run that is going.
So it visits exactly the claims of the instant at which it began. A count freezes its sums at that instant. A wait stays parked, so that any new match answers it, and searches the outboxes last.

Each walk makes the end of a claim dearer, so they are few: one for a new leader, one for waits, one for listings, and at most 64 counts.
Going newest first gives a wait the claim that is likely to last longest, which its later polls check without a search.

Only reading was used to compare the options. The figures of the chosen one are in the files of bugs [81](bugs/81-range-waits-search-all-claims.md) and [82](bugs/82-many-claims-cause-elections.md).

## What still takes one turn

- Dropping a space ends all its claims in one entry, though their timers go later, and a checkpoint collects a pointer to each claim. Both are bounded by a shard's limit of claims.
- While finishes wait for another shard, each check renews the leases of their next jobs.
- A checkpoint copies one number for each pair of shards that have exchanged messages.
- `status` may cross the deleted keys of drained bags once after a restart.
