# 89. A named open take waits for another shard

A take with a request ID enters each attempt on the shard that its name hashes to. With two of five nodes dead, 11 of 40 such takes waited although their matches were on a healthy shard. `bugs/cases/89_named_open_take_waits_for_other_shard.py` shows it. [1009](1009-named-takes-wait-for-the-home.md) is the same wait on a wide bag.

## What was built, and not kept

A majority of all shards elects the one that records a name's attempts, by one round of Paxos. The home is preferred, and another is proposed once it has been silent for a second. All else about a named take stays as it is. Shards are already vouched for, replaced and backed up, so these witnesses need no new kind of store. A few shards would not do: two dead nodes of five stop three shards in ten, and so a majority of nine for one name in ten.

`models/take_elected.pml` is its model. `89-elected-recorder.patch` applies to 353bfe75, and then needs `go generate` in `internal/core/shard/command`. It was not run in the simulation with faults, since a scripted run had already failed.

| Check | Without it | With it |
|---|---|---|
| The case of 89 | 11 of 40 takes wait | None waits |
| The case of 1009 | 12 of 12 claims wait | None waits |
| A name takes, its bag widens, the home dies, and the take is retried | Waits, by design | **Takes a second tuple.** The patch has the test |
| A name has a record from before the upgrade, and its home dies | Waits, by design | **Takes twice** in the model (`OLD_RECORD`) |
| The elected shard dies later | | Waits in the model (`LATE_OUTAGE`), so the bug is only rarer |
| Named open takes a second, in two runs each | 532 and 552 | 148 and 138 |

The rates are for 24 HTTP takers, 64 shards and three nodes on three cores of a busy machine. Each take sends 128 more commands to be logged. A take also comes to need a majority of the shards, where two were enough.

Having the election wait for the home makes it safe, and brings the bug back (`ASK_HOME`).

## What no design can do

Both limits follow from one argument. Let a take be confirmed, and then let all nodes die that have heard anything of it. To the others, its retry looks exactly like a first try. If they serve first tries, the name takes twice. So the second promise makes them delay both.

1. **Names that only their home has recorded.** Releases up to 0.4 tell only the home and the attempt's shard, and a narrow bag tells only its home. Until a home has handed those names over, no name that may be among them can be served without it. A home that dies before the hand-over makes them wait under any design.
2. **A whole fix at a fixed cost.** The fourth promise covers any majority of the nodes that has a majority of a match's shard. So before it is confirmed, each named take must reach some node of every such set. Where shards lie all over the cluster, that is about half of its nodes, or 350 of 700. Any fixed set of witnesses only raises the number of dead nodes that it takes.

## What is left to try

For open patterns in spaces that are made at version 5, the shards could vote on each attempt and ending, and not once on a recorder. That has neither old records nor a late outage, and is what `models/take_witnessed.pml` checks. It would cost at least the rates above, and each waiting take's look for a twin, twice a second, would ask every shard.
