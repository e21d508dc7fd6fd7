# Watches

## The problem

A plot, a trainer and an archive could not all follow one bag. A take gives each result to only one of them, and repeated scans read everything again.

## The design

A bag never uses a number twice, and its replicas agree on the numbers. So **a cursor lists the numbers that its reader has seen,** for each shard and each bag that has tuples. Whatever is not listed is new.
That covers new parts, new bags and bags that have emptied, and the servers keep nothing for a reader. A name in brackets is the broken variant of `models/watch.pml` that drops the rule.

1. A leader answers a position with a page and the next position, at one instant. With no match, it sleeps until one of the pattern's bags gets a tuple.
2. A change of priority gives a tuple a new number, so it leaves a record of both. The leader follows those records [`NO_MOVES`, `SKIP_MOVED`] before it forgets an empty bag [`PRUNE_FIRST`].
3. A gateway keeps its calls and their answers for 2 s after a request, and readers with equal positions share them. A reader takes no answer that is older than its own last one [`ANY_ANSWER`], or than its start [`NO_GREETING`].
4. A gateway also asks the shards outside its span on which the cursor has seen something [`FORGET_PART`].
5. Once a shard has been watched, each leader logs a random ID, and the replicas count its entries. After each change of leader, the shard checks that it has passed the cursor's ID and count [`ANY_PAST`].
6. A reply says which numbers its tuples have. So a library can give a cursor after any tuple without knowing its layout.

The model holds for two readers in 1,432,197 states, and for one reader and a loss in 4,384,677. It has one shard, two tuples and two moves.

## Options and wrong guesses

| Option | Why it was dropped |
|---|---|
| A queue on the servers for each reader | Every finish would pay for each reader, and a forgotten reader would fill the disk. |
| Reading the Raft log | It is cut at each checkpoint, and has no tuples that were there before. |
| One number for each shard | A bag's numbers lag behind the shard's. Changing that would change the stored blocks. |
| A moved tuple is new | A `move --priority` would repeat a whole bag. |
| The cursor names the cluster's branch and each shard's last accepted loss | It was built (4dfede9f). The fault check's `recover` loses nothing, and yet ended every watch. Rule 5 replaced it. |

The first leader asked the store for a run, and then searched if there was none. For a priority with no bag, each of the two waited for the disk in turn, for ever. One seed in 200 of the simulation found that, as did the leader's random test.

## Measurements

These are six runs on 32 cores, which three nodes shared with the clients.

| `BenchmarkWatch`, an `out` until all readers have it | No reader | One | Many, on one connection |
|---|--:|--:|--:|
| One tuple | 1.1 to 1.2 ms | 1.0 to 1.3 ms | 13 to 16 ms for 1,000 |
| 50,000 tuples | 4.7 to 6.1 ms | 6.9 to 9.8 ms | 11 to 13 ms for 10 |

In `BenchmarkScreen`, three readers each got 55 million results at about 7 million a second. The campaign was saturated, and fell from about 15 million results a second to between 7.2 and 11.0. The readers ended 0.2 to 2.8 s after it.

Stored tuples of a wide bag came at 2.8 million a second to the command line, 3.2 to Python, 2.9 to asyncio and 1.3 over HTTP. Each is one run, on three shared cores.

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide bags, open patterns | Each tuple comes once while parts open and close | `sim.TestWatches`, `TestEachReaderOfAWatchGetsEachMatchOnce` |
| Priorities, moves | A new priority is no new tuple | `TestAWatchBesideSteeringSeesEachTupleOnce` |
| Takes, `cancel` | The tuple may be missed | The same |
| A full disk | A watch goes on | The same |
| Delays, updates, undos, jobs that come back | Each brings a new tuple | `TestAWatchSleepsUntilThereIsANewTuple` |
| An emptied space | `no_space` | `TestACursorThatCouldMissTuplesIsRefused` |
| A backup | An earlier cursor works in the restored cluster, and a later one is refused | `TestBackupAndRestoreWithTokens` |
| `recover` | Only a cursor that is past what was kept is refused | `TestOnlyAPositionThatHasSeenLostEntriesIsRefused`, the workload `watches` |
| A restricted token | It is a read of its space, and a cursor grants nothing | None of its own |

## What is left

- A pattern whose tuples each have a bag of their own is refused beyond 256 bags on a shard.
- Readers that lag share nothing, and their pages are not paced as a scan's are. Pages are rows, even where the store has columns.
- A leader searches each new tuple once for each different pattern that is watched.
