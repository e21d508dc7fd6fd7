# Bags that keep their best N

## The problem

A screen writes 2.2 million results a second and wants a few thousand. `keep_min` keeps one, and a drain takes away what `top` needs. So users stored everything, or wrote a pruning loop of their own.

## The design

**Each shard keeps its own best N, and drops a tuple only while it holds N better ones.** So no shard ever drops one of the whole bag's best N, and shards need not talk. That needs no model.

- Every replica has a heap of 16 bytes for each kept tuple. It is saved with the checkpoints, since building it again would read up to N scattered blocks.
- A new tuple that loses is never stored. The others push out the worst within their own command, so a `count` just after an `out` is at most N.
- Replicas cut a batch into different pieces, depending on what another core has unpacked in time. My first draft raised the bar after each piece, which would have given them different numbers for one tuple. It now rises after every 256 winners.
- A `top` of several steps hides later tuples. So it is told of a drop as of a replacement, or it would lose both the loser and the newcomer.
- Tuples from before the cap are ranked by `Trim` entries.

**The cap goes from the catalog to the home, and from there to the parts with their orders.** A shard follows the highest serial that it has heard of. `bag set` tells the home first and then the span, and waits for them.
So once it has answered, no part drops by an earlier cap, even one that opens later.

**Consent** is needed if the whole bag has more than N, unless the new cap is no stricter than the old. So a script can repeat its own setting on a wide bag that holds N on each part.

**Jobs.** A bag with claimed, finished, retried or parked jobs is refused. If a capped bag is claimed from later, the shard refuses that claim when it applies it. A claim between the check and the cap is not noticed: its job can finish, and is ranked like any tuple if it comes back.

## Options that were dropped

None of these was built.

| Option | Why |
|---|---|
| The leader trims now and then | Every loser is stored first, and a count is never N. |
| Gateways or workers know the bar, and send no losers | A take lowers the bar, so each finish would need a read. |
| Parts share their bars | The same, between shards. It would keep N in all. |
| Every shard follows the catalog by itself | A part could open under a cap that its owner had lifted. |
| A claim lifts the cap | A stray worker would silently change the owner's setting. |

## Measurements

`BenchmarkScreen` runs 2.5 million empty jobs with 22 results each, on three nodes that share 32 cores with the workers. N is 10,000. Each row has six runs, of about 4 s each, and every `top` was exact.

| Bag of results | Million results/s | Tuples left |
|---|--:|--:|
| Plain | 14.8 to 15.8, and once 8.7 | 55 million |
| Capped | 12.4 to 13.5 | 10,000 or 30,000 |

`BenchmarkCappedOuts` times one leader on a shared core, in ns for each tuple: 39 without a cap, 84 with one, 97 for columns, and 262 if every tuple wins.

At first every part trimmed 16,384 tuples at a time, and all at once. With ten million tuples in 64 parts on three cores, that held up an `out` for 1.4 s. A node now has one `Trim` of 4,096 in flight. The worst `out` then took 58 ms, and the trim 10.8 s in place of 5.1. Each is one run on a busy machine.

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide bags | Each part keeps N. Losers count towards widening | `sim.TestCappedBags`, `TestAWideBagOfResultsKeepsItsBest` |
| Priorities, delays | One ranking covers all priorities. A tuple is ranked when it falls due | `TestACappedBagBehavesLikeTheModel` |
| Takes, `cancel`, undos | They make room, and what is put back is ranked anew | The same |
| Moves | A new priority drops nothing. The target's cap ranks what arrives | The same, `TestACapOutlastsEmptyingAndRanksWhatAMoveBrings` |
| An emptied space | The cap stays, and its home follows it within a tick | That test |
| A full disk | Trimming goes on. A write is refused even if it would lose, as under a quota | `TestALargeBagIsTrimmedInStepsThatOutliveItsLeaderAndAFullDisk`, for trimming |
| A backup | It has the cap and the heap | `TestBackupAndRestoreWithTokens` |
| A restricted token | Only an admin of the space sets a cap | The table in `auth_test.go` |
| `watch` | It may miss a tuple that is dropped first | None |
| Large values | Those of a dropped tuple stay, as after any take | None |

## What is left

- A screen that puts a pose for each result keeps the losers' poses. That is meant: a drop counts as a take, and no take deletes a value. A reference is a string that any number of tuples may hold, so deleting with a loser could destroy the model or receptor that the winners name too.
- A bag with a key has no home, and so no cap. Ints and floats are two bags with a cap each.
- A checkpoint copies every heap that has changed, which is 100 MB for 64 parts of 100,000. A drop may read a cold block on the loop. Neither was timed.

## The best discarded value

In a trial, wrong scores pushed ten of the true best 20 out of a cap, and nothing said so once those scores had been removed. Each capped bag now keeps the best rank that it has discarded, for each ranking that it has had, and a `top` compares that with its answer. A count of discards, which `status` already had, cannot tell a harmless removal from this one. The value travels with the answers of the shards that a `top` asks anyway. Reading it from the list of bags was rejected, since that asks every shard for each call. The price is that a part which has left its bag's span is not heard.
