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

Narrow bags need no new message or state. The precheck needs no change: a result that loses to a tuple of its own types widens nothing.

## Options

| Option | Why not |
|---|---|
| Each sum has its own type | `rd ("total", "a", ?float)` worked in 0.3 once any sum of that name had a float. So a first float converts the stored sums. Its own entry stops at 32,768, since applying has no budget, and [steps](../bugs/904-many-sums-stay-ints.md) do the rest. |
| Converting by adding each sum anew | Each add searches the growing bag. The target of a first float is empty, so an insert does. |
| A wildcard for "any number" | It would reach every index, waiter and client for the sake of three flags. |
| Asking `space.list` what kind the space is | Built first. It needs the catalog's leader, so a worker could not start while that was down. The look-up of the space's ID now says it. |
| Keep the merger for old spaces | That is all of its code, for spaces that one flag serves. They refuse, and also if a stored tuple has other types than `--results`. |

## Where it meets other features

| Feature | What happens | Test in `tools/cli` |
|---|---|---|
| Keys | The gateway clears the key's bit, since converting a key would misplace its tuple. | `keysKeepTheirTypes` |
| Priorities | Converted and replaced tuples keep theirs, but for a sum that was left over by a first float. | `firstFloatConvertsOtherSums` |
| A repeated `finish --id` | The request no longer depends on what is stored, so it has one digest. | `repeatedFinishGetsItsAnswer` |
| The largest tuples | A float takes up to 8 bytes more than an int. Such a result is refused, and such a stored tuple stays as it is. The first version missed this. | `noTupleIsWidenedPastTheLimit` |
| Old spaces | Refused without types. | `upgrade.checkRulesInAnOldSpace` |
| Moves, `cancel`, an emptied space, a full disk, a backup, a token | As for any finish's update, since nothing is stored but tuples. | |

## Wide bags

The first version converted nothing in a field where a wide bag had ints, and had the gateway refuse a float there. That split sums ([bug 761](../bugs/761-sum-splits-beside-a-wide-bag-of-ints.md)).
Now such an update is [pending](../wide/wide-updates.md) like any other, unless the home has a match in some bag of the family. A name in brackets is the broken variant of `models/wide_sum.pml` that drops a rule.

1. A family has one queue, and so one round at a time. One probe has a watch for each bag on the home [`WIDE_ONLY`] and on each of that bag's parts [`OWN_BAG`]. A new shard in any of their spans voids its "none" [`OWN_GROWTH`].
2. The home may then create the tuple in a bag without parts, whose probes have no second round. So it holds back their only answer [`LONE_NONE`].
3. **A tuple that gets a float stays on its shard.** If that has no part of the new bag, it says so and stops [`UNLISTED`]. The entry with that answer widens the bag, lists the shard as draining, and sends the updates again.
4. That `Try` carries the order. The leader's own order waits for it, since an empty draining part would close at once.

| Other option | Why not |
|---|---|
| The part hands its match to the home | I had designed this in full before I reread the guarantees. Probes can wait for a tuple on its way, but a scan visits the home first, and would miss it. |
| One span for a whole family | It needs no step 3, but listings, owners' choices, caps and the gateways' caches all go by bag. Widening the ints would also cost the floats their order, even if no sum is on a part. |
| Convert whenever the family has floats, or refuse to widen then | Each closes only one of the bug's two ways. |

Only a tuple that was written, and not created by an update, can be on a part. So most families never reach step 3. These differences from narrow bags remain:

- An update that has a match leaves a second one on another shard alone, as a typed update does. On a narrow bag's home it would merge the two.
- Step 3 also widens a bag that its owner has made ordered. That part takes no other tuples, and closes once it is empty.

The model holds with 141,085 states on two shards, and 15,732,644 on three. `leader/wide_numbers_test.go` scripts each rule, `sim.TestSumsInWideBags` has scans and probes beside the conversions, and the fault check has the workload `sums`.
