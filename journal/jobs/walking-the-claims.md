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

Only reading was used to compare the options. The figures of the chosen one are in the files of bugs [81](../bugs/81-range-waits-search-all-claims.md) and [82](../bugs/82-many-claims-cause-elections.md).

## Finishes that wait for a shard

Each check used to pause the leases of all such finishes in one turn. It now begins a round over them, which goes on in steps (`leader/pauses.go`).

Steps alone would end a claim that a slow round has yet to reach: without the next rule, the test loses all its 99,998. So while rounds outlast their checks,
only claims that were over when the last whole round began may end. Other claims then come back up to two rounds late.

Marking each timer once, and asking at its expiry whether the finish still waits, would need no rounds. It was rejected on paper, since the leader also stands in
for the gateway's reports, and those count by when they were made.

The tests are in `leader/pauses_test.go`.

## What still takes one turn

- Dropping a space ends all its claims in one entry, though their timers go later, and a checkpoint collects a pointer to each claim. Both are bounded by a shard's limit of claims.
- A round of pauses begins by collecting a pointer to each waiting finish, and a check that is over half a second late adds to every timer's deadline.
- A checkpoint copies one number for each pair of shards that have exchanged messages.
- `status` may cross the deleted keys of drained bags once after a restart.
