# Best tuples and sums of ints and floats

## The problem

A script prints `-11` beside `-7.5`. Those are two signatures, so a typed keep-best leaves two best tuples. Release 0.3 merged them in the workers, with claims and
notice tuples that made a distributed lock: 820 lines, a count after every finish, a wait of up to 30 s for a suspended worker, and bugs 53, 123, 247 and 390.

## The design

Since cluster version 4, signatures that differ only by int against float have one home. So one command can see them all. An update has `Numbers`, a mask of the fields that go by value.
It follows from a single result tuple (`protocol/rule`), which the gateway checks, so the shard can derive it again for any other mix of types. When the shard applies it (`machine/numbers.go`):

1. It lists the family's bags with `NextBag`, which costs what exists and not 2^fields. If there is only the update's own, the typed path runs.
2. The floats of all those bags and of the result decide the stored types. An int beyond 2^53 stays an int, and is compared exactly.
3. A keep-best leaves the best of the bags' oldest tuples and its own. An add moves its sum from another bag first, with the parked parts of an overflow.

There is no new message or state, so there is no model. The precheck needs no change: a result that loses to a tuple of its own types widens nothing.

## Options

| Option | Why not |
|---|---|
| Each sum has its own type | `rd ("total", "a", ?float)` worked in 0.3 once any sum of that name had a float. So a first float converts the stored sums. It stops at 32,768, since applying has no budget. |
| Converting by adding each sum anew | Each add searches the growing bag. The target of a first float is empty, so an insert does. |
| A wildcard for "any number" | It would reach every index, waiter and client for the sake of three flags. |
| Asking `space.list` what kind the space is | Built first. It needs the catalog's leader, so a worker could not start while that was down. The look-up of the space's ID now says it. |
| Keep the merger for old spaces | That is all of its code, for spaces that one flag serves. They refuse, and also if a stored tuple has other types than `--results`. |

## Where it meets other features

| Feature | What happens | Test in `tools/cli` |
|---|---|---|
| Wide bags | A wide bag's floats count as seen, and the widened update takes the usual pending path. Its ints are on other shards, so the gateway refuses a float there. | `rulesInWideBags`, the simulation |
| Keys | The gateway clears the key's bit, since converting a key would misplace its tuple. | `keysKeepTheirTypes` |
| Priorities | Converted and replaced tuples keep theirs, but for a sum that was left over by a first float. | `firstFloatConvertsOtherSums` |
| A repeated `finish --id` | The request no longer depends on what is stored, so it has one digest. | `repeatedFinishGetsItsAnswer` |
| The largest tuples | A float takes up to 8 bytes more than an int. Such a result is refused, and such a stored tuple stays as it is. The first version missed this. | `noTupleIsWidenedPastTheLimit` |
| Old spaces | Refused without types. | `upgrade.checkRulesInAnOldSpace` |
| Moves, `cancel`, an emptied space, a full disk, a backup, a token | As for any finish's update, since nothing is stored but tuples. | |

## Left

If a bag of ints is made wide while a float for it is already past its gateway, that float starts a tuple of its own. That is one way to [bug 761](open/761-sum-splits-beside-a-wide-bag-of-ints.md).
