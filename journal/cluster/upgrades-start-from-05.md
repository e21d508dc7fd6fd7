# Rolling upgrades start from 0.5

## The problem

The core tested the cluster version in 141 places, 59 of them in `gateway` and `leader`. Two whole mechanisms ran only below version 5: repeated reports of claims, and bookings in memory. Worse, the scripted tests of both packages ran at version 3 unless they chose another, so many tested paths that no new cluster takes.

## The decision

| Option | Verdict |
|---|---|
| Keep rolling upgrades from 0.3 | Rejected. Every new feature would have to work beside three releases. |
| Also drop the old formats | Rejected. Stored data cannot be replaced, so the machine keeps its rules for old logs, and a raise still runs its migrations. |
| Serve only from version 5, and raise older folders as they open | Chosen. That is how folders of 0.1 and 0.2 were already opened, so only `wire.OldestVersion` had to rise. |

| Who meets whom | What happens |
|---|---|
| A folder below version 5, while any earlier release runs at a member's address | The new program stops, and leaves the folder as it is. That includes 0.5, whose cluster may still have a node of 0.4. |
| A node before 0.5 dials, or is dialled | The connection is refused with the step. The dialler must check too: an old cluster would otherwise list a new node that can never hear it. |
| A library of 0.2 to 0.4 | It is refused by its hello, which has `machine` and `process` but neither `confirms` nor `losses`. |
| A new library and a cluster below version 5 | The library refuses. |

## What it cost, and found

- A gateway of 0.5 that has run since version 3 still reports its oldest claims in the old way, which a new leader ignores. Those jobs run again, and count once. The guide says to let them end.
- Nodes of 0.3 that a recovery has left out are no longer told so. That took a special message, which cannot pass the refusal.
- Four tests of the leader's budget failed at version 5, and showed [bug 2150](../bugs/2150-first-pages-escape-the-budget.md), which 0.4 and 0.5 both have.

## The kinds of commands

Logged kinds had the numbers below 64, and all kinds those below 128, since a first byte from 128 on meant a map of version 1. But only 18 bytes start a map. A kind is now a MessagePack number, which is the same byte below 128, and `cc` and a byte above. That frees 64 logged kinds and 64 others. Taking logged kinds from the gaps above 64 would have freed none, since those are promised.
