# Wide bags

How a bag spreads over many shards. [The choice of a shard for each worker](wide-routing.md), [updates](wide-updates.md) and [recovery](wide-recovery.md) have files of their own. Six Spin models check the design (`models/wide_*.pml`). A name in brackets,
such as [`NO_EPOCH`], is the broken variant that drops that rule and fails. A rule without one is only argued.

## The problem

In release 0.3 a default bag lives on one shard. Added servers take none of its load or data, it refuses its millionth claim, and one disk must hold it. When six servers joined three saturated ones, the rate fell to 5%.
A keyed space escapes that, but only if its owner thought of it beforehand. A bag should spread by itself, and every call that works on a narrow bag must still work.

## The design in short

A bag's **home** is the shard that its signature hashes to. A **part** is its share on another shard. Its **span** is the home and the shards that may have a part.

1. **Every shard that holds anything of the bag is in the span, which the home's log has.** Stored tuples never move, and no shard forwards one.
2. **A request on a wide bag runs as one with an open pattern does,** over the span: pools, attempts, hints, stock and the two-round probe.
3. **"Wide" is for good.** The span may shrink to the home alone, but the home never again runs a directed take of that bag.
4. **An `out` uses attempts too.** A finish or a move stores tuples on its own shard if that has an open part, and otherwise sends them to the home.
5. **Updates go to the home,** whose leader finds their match with a probe.

Only bags that are placed by their signature can be wide. A narrow bag has no record, so stored data needs no conversion, and no bag widens before cluster version 4.

| Where | State |
|---|---|
| Home | An **epoch** for each space, which rises with each change to a span there. For each wide bag, its shards, each with its last **order** (open or drain) and that order's epoch. |
| Other shards | For each bag that has ever had a part there: the last order obeyed, its epoch, and whether the part has closed. |
| Catalog | Each space's default width, owners' choices, and the **listings** of wide bags, each with a random **token**. |
| Gateway | A cache of each home's epoch and spans. |

## Changing a span

**Widening** has four steps, and each waits until the one before is applied.

1. The home logs `Widen`.
2. Its leader has the catalog list the bag [`LIST_FIRST`].
3. The home logs `Enlist`.
4. Its leader calls each shard with `Obey` [`OPEN_FIRST`], which counts only if its epoch is above the last obeyed [`STALE_ORDER`].

Later changes need only the last two steps, so they go on while the catalog is down. Each leader of the home repeats step 2 if the listing is missing, and step 4 for every listed shard.
So nothing depends on a leader's memory. A repeated order costs the part no entry.

**Narrowing** is an order to drain. A draining part takes no new tuples, but serves takes, and its jobs come back to it. It closes if both of these hold when `ClosePart` is applied:

- It has no waiting, claimed, delayed or parked tuple of the bag, at any priority [`CLOSE_CLAIMED`].
- Its outbox has no message with a job of the bag, and none without jobs, which might be a move's [`CLOSE_OWING`].

The part then answers its order, and the home logs `Unlist`, if that was still the shard's last order [`STALE_CLOSED`]. Request records, tallies and the closed part's own record stay.

**A shard other than the home stores new tuples of the bag only in an open part, and it decides that when it applies the entry** [`STORE_CLOSED`, `GATEWAY_PLACES`].
A gateway's span is only ever a guess about where to write.

## How a gateway learns a span

A gateway takes a bag for wide if the catalog lists it, or if the home has said so. It may hear of that late.

- The home's answers carry its epoch for that space. If that is not the cached one, the gateway fetches the spans and acts as [the table below](#the-other-operations) says.
- The home answers `Wide` to the calls that only directed requests make: attempt 0 of a take, `Queue`, and a `Read` that has no match. It gives that answer to the parked ones when it has applied `Widen`, in steps [`EARLY_WIDE`].
  A wide bag's version is zero, so no copy of it is ever confirmed.
- While a pool, a stock table or a blocked read uses a home's spans, the gateway keeps one `Spans` call waiting there [`NO_WAKE`]. All patterns share it.
- **While that call's link is stuck, those use every shard of the cluster** [`CACHE_IF_DOWN`]. Asking a shard that has no part is always harmless. So a match is found although the home is down.

A pattern that asks every shard is unchanged. One with a single untyped field asks up to five homes, and their spans. It keeps the waiting call even if it knows of no wide bag.


## Takes and claims

A copy of a request that has no attempt names **attempt 0**, which is a directed take at the home. For a wide bag, the home looks for the request's record first [`WIDE_FIRST`].
If there is none it answers `Wide`, **and logs nothing**. That answer is final because the bag stays wide [`NARROW_AGAIN`]. A `Take` of attempt 0 that lies behind `Widen` in the log gets the same answer.
So one entry ends the directed waits of any number of takers. The gateway then goes on as `openTake` does after a miss.

A gateway that knows the listing passes over attempt 0 in two cases, and in no other [`SKIP_HOME`, `ALWAYS_HOME`]:

- The copy is its request's first (`gateway/firstcopy.go`), or it has `offers` and so never had an attempt 0.
- It carries the token of the bag's listing or of a later one [`NO_TOKEN`]. That proves that it was first sent after `Widen`.

A gateway puts the space's latest token in its reply to a space lookup, and to any request that had another. A client fixes a request's token when it first sends it [`LATE_TOKEN`].
Tokens are random so that one from before a restore or a recovery proves nothing false.

**A request with an attempt runs as an open take at every gateway,** even one that takes the bag for narrow [`IGNORE_ATTEMPT`].

**A named take enters its attempts on the bag's home,** and not on the shard that its name hashes to [`HASHED_HOME`]. So it needs one shard besides its attempt's, as an open one does. Two rules join its two records there:

- `Home` and `Advance` return the outcome of attempt 0 if it has one, under the name or as a cancel under the library ID [`BLIND_ADVANCE`]. That outcome is `Done` too, so the answer must tell it from an attempt in force.
- Attempt 0 of a name that has a home record is not run, and gets `Wide`. This covers `Close`, which does not know its bag [`BLIND_CLOSE`], and `Out` [`BLIND_OUT`]. An `Acknowledge` that finds no tuples under such a name gets `Wide` too.

After `Wide`, a named take, its acknowledgement and a recalled move all go on from the home record, as those of an open pattern do.

**The fourth promise keeps its two exceptions.** A take waits for the shard of its last attempt, and a named one also for the bag's home. The first covers attempt 0 whenever that may have been made:
the gateway had not heard of the listing, or a client without the token has sent the request on a second connection. A library of release 0.3 never has the token.


## `out`

An `out` without an attempt runs at the home, however wide the bag is. **Only its client or its name's record can send it elsewhere** [`GATEWAY_PICKS`]. An attempt counts only if all the tuples have one signature,
which has no key, and are for the waiting area. Every gateway judges that alike, from the request alone. The batch stays atomic.

A shard whose part is not open, or whose disk is full, logs a miss [`UNLOGGED_MISS`]. **Every gateway then makes the next attempt at the home,** which never misses. Since that choice is fixed, no client or record has to remember it.

- **Unnamed.** A reply's hint names the shard for the client's next `out` of that signature. A library of release 0.3 ignores it, so its tuples go to the home.
- **Named.** For a batch of 4 KiB or more, the gateway enters an attempt with `Advance`, and sends the tuples to that shard. That costs the home a small entry. `load` spreads in this way with no change of its own. From version 5 the entry is a `Redirect`, which also serves groups and can follow a miss while the home is full ([1350](../bugs/1350-named-outs-of-wide-bags.md)).

A gateway gives each open shard 64 KiB in turn, and passes over those that do not answer. So many small `out`s still share their entries.

## Finishes, moves and `wait`

For each bag that the catalog lists, the gateway packs a finish's tuples as a message of their own, with the signature in front. The job's shard stores it in the finish's entry if it has an open part, and otherwise posts it.
That needs no span at the gateway, so it is done off the loop. A request that also updates that bag keeps its tuples and updates in one message for the home, so they stay in order.

`wait` makes one probe over the spans of all its stages, and compares the epoch of each stage's home [`ONE_EPOCH`]. A finished job counts as work on its shard until its messages are delivered. Markers of loads stay on their homes.

A move is a take, so it uses attempts. A change of priority stays on its shard. A batch for another space stays there too if the target bag has an open part, and is otherwise a shipment to the target's home, which keeps it [`HOME_PASSES_ON`].
After "none", `Arrivals` goes to the source's whole span, and the home's answer must have that span's epoch [`CACHED_ARRIVALS`].

## The other operations

| Operation | On a wide bag |
|---|---|
| `inp`, `rdp`, and the end of a `cancel` or `move` | The two-round probe over the span. If the home's answer to either round has another epoch [`NO_EPOCH`, `TRUST_CACHE`], it asks what has changed. It starts again if a shard has joined, even one that has left again [`SAME_SHARDS`]. A span of one shard needs one round. |
| `rd` | As with an open pattern. A claim's read that gets `Wide` is left to the client. |
| `count`, `top`, `held` | They ask the span. If the home's epoch differs, they also ask the shards that are new. The home's `Past` is at least "unknown" once a part has closed. |
| `scan`, `requeue`, pages of `held` | They visit the homes first, and then the parts by rising number. **A cursor names a shard,** which need not be in the span any more [`INDEX_CURSOR`]. Before it goes on to a part or ends, the gateway confirms the span, unless the home has just answered. An empty cursor always means the first home, since a `requeue` is recorded on its cursor's shard. |
| An undo | It goes to its attempt's shard. If the part there has closed, the undo stays undecided while the leader asks the home for a draining part [`UNDO_CLOSED`]. |
| `renew`, `release`, `fail`, leases, delays | Unchanged, since a claim names its shard. |
| The list of bags; dropping a space | Unchanged, since they ask every shard. |


## The policy

Stored tuples never move, so a part helps only while tuples arrive, and those reach the home until it has parts. The home's leader therefore decides alone, from what it stores (`leader/widening.go`).

| Rule | Why |
|---|---|
| A bag with a million tuples that gets more by `out` spreads over 64 shards, or four for each node. | Its jobs may be loaded long before the servers that will run them join. Doubling would leave the first parts with a million each, and the last with few. |
| A bag whose jobs have finished at 5,000 a second for 3 s gets a part on each node when it is next refilled. | More parts would only make smaller batches. A bag that is only drained has nothing to spread, and a tuple that is taken and put back finishes no job, so both stay narrow. |
| A large or busy bag gets a part on each shard that sends it results. | The home cannot tell jobs from results, and 500 jobs a second with many results each must not widen it. So each shard tells it once a second how many of its finishes have posted there. |
| A bag that has been updated stays narrow. | The ledger has a table of 65,536 bits for that in each space, since a record for each bag would grow without bound where each counter has a bag of its own. |
| A part that has been empty for a minute asks to be drained. | Polls then cost one shard again after a campaign. |

**Leaders of parts are placed by count.** With the first wide campaign, three nodes made 76 planned handovers in 25 s. Workers visit a few parts at a time, so each looked busy in turn, and its load did not follow it.
A leader now reports whether its load is mostly a share of wide bags'. Counting only takes and finishes as that left 54, since leases and surveys made the other shards look busy. Counting all that is not tied to a narrow bag leaves 2.

## Measurements

These compare one build with and without widening, on [the usual machine](../speed/earlier-figures.md#method). The host was contended in the first two of three rounds, worst for the wide runs, so only the third says much.

| `bench campaign`, jobs/s | Narrow | Wide |
|---|--:|--:|
| The main number for 20 s. Jobs widen by load, to three shards | 103,900; 77,200; **129,300** | 25,400; 85,300; **137,100** |
| The same with ten million jobs loaded first, on 64 shards | 62,200; 77,300; **120,700** | 44,600; 77,800; **124,700** |
| 64 workers on `Work`, with empty jobs | 289,000; 274,000; **561,000** | 75,000; 339,000; **679,000** |

**Claims.** 1,500 workers that each claim 1,000 of 1.5 million jobs were still refused at first: the home gets a little over a million jobs before its parts open, and met its limit of a million claims.
That limit no longer applies to a wide bag's home, whose memory is bounded anyway. They then hold all 1,500,000.

**Six servers join three,** each with its own cores, after all jobs are loaded (`bench/claims -workers 300 -slots 200 -job-length 40ms join`, one result a job). **The gain of 2.6 times has not been shown.** I expected that load
to saturate three small servers, but they served all that the load generator could ask.

| Cores of each node | Jobs/s before | From 10 s after the join | The worst 2 s, of the earlier rate | Busiest node to the mean |
|---|--:|--:|--:|--:|
| 1 | 1,229,000 | 1,217,000–1,273,000 | 67% | 1.05 |
| 1 | 1,234,000 | 1,183,000–1,301,000 | 76% | 1.12 |
| 2 | 1,253,000 | 1,121,000–1,274,000 | 88% | 1.03 |

The first two rows ran out of jobs 32 s after the join, so their last figure covers only some seconds. `-singly` makes a request for each job, and should saturate them, but has not run on a quiet machine.
Two earlier runs, before the batching worker loop and on a contended host, gained 2.27 and 1.18 times, and fell to 30% and 36% during the join. On three busy cores, nine nodes had even counts of replicas, leaders and clients about 12 s after a join.

**Size.** Nine nodes with 512 MiB each shared three busy cores, twice for each size. Disks were measured once, during the campaign.

| Jobs loaded | Stores, MB | Largest to the mean | Largest node's own memory, MB | Jobs/s |
|--:|--:|--:|--:|--:|
| 8 million | 95–259 | 1.70 | 190, 223 | 105,000, 129,000 |
| 80 million | 810–1,055 | 1.23 | 239, 236 | 89,000, 105,000 |

The smaller bag is uneven because three nodes have its home.

`load` of eight million rows took 9.3 s into a wide bag, and 10.2 s into an ordered one, on three busy cores.

**Three saturated servers become nine.** One run at 6b14ebf5, with one core for each node: `claims -cores 1 -workers 1000 -slots 12 -job-length 1ms -jobs 30000000 -singly join`.
The rate rose from 321,000 to between 463,000 and 550,000 jobs/s, **a gain of 1.69 where 2.6 is wanted.** Its worst 2 s were at 69%, and the busiest node was 1.16 times the mean.
The nodes used only 0.6 to 0.9 of their cores afterwards, so the load or the shared disk may be the limit.

## Options that were dropped

| Option | Why |
|---|---|
| The home logs a miss for each attempt 0, so that a bag can become narrow again | It is safe, but a million parked takers cost a million records, and so does every take of a stale gateway. |
| Gateways learn that a bag is wide only from its home | One that starts while the home is down would send attempt 0 there and wait, beside matches on healthy parts. That is a third exception. The listing is one catalog entry in a bag's life. |
| Spans in the catalog | Every change would need the catalog, and a probe could not confirm a span by asking a shard that it asks anyway. |
| A closed part forwards an `out` or an undo to the home | It adds tuples in flight, and a parcel has no room for a job's tries. A logged miss exists already. |
| An `out` that has missed gets an offer | The first design. It needs a change in every library, and a second `Advance` for a named one, to choose what is nearly always the home. |
| A part notes the receipts that it owes | The first design. It costs every finish a look-up and a stored record, to spare the rare close a walk of the outbox. |
| Parts report their size and load | The first design. The home sees all that the policy needs but one count. |
| A part stays until its takes can no longer be undone | It held in the model, but records last from 24 to 720 hours. |
| Orders travel in the outbox | It held in the model, but an undo would then wait for room on a full disk. |

I expected a late cancel to take a tuple after an `inp` had passed over attempt 0, as it [can with a hint](wide.md). That variant held, since a wide home runs no attempt 0, and was deleted.
One bug was found in review: a leader followed an owner's choice by its applied spans, so a quick second choice was lost behind the first one's order.

## What is left

- A large table in a space without keys widens like a bag of jobs, and each look-up then asks all its shards. The home cannot tell them apart while they are loaded. A key or `--ordered` avoids it.
- Jobs that only finishes make stay on the shards of the jobs that made them. So a tree of jobs that grows from one narrow bag does not spread, and nor do the results of a narrow bag beyond one shard.
- The first million tuples stay at the home.
- Nothing was measured on separate machines, so neither the rate nor the p99 on 24 servers is known.
- An `out` that misses for a full disk goes to the home, and is refused if that is full too, although a third shard may have room.

## The models

| Model | What holds | States of each search |
|---|---|--:|
| `wide_span` | The span lists every shard that holds anything, and a probe's "none" is true; the same after `recover`; a scan; a blocked take | 2,800,688; 6,988,688; 184,849; 80,002 |
| `wide_take` | An unnamed take runs once and has only the first exception, through three gateways; an `out` | 1,137,157; 1,259 |
| `wide_named` | A named take has one answer and only the two exceptions; an `out` | 192,561; 12,028 |
| `wide_wait` | A `wait` over a circle of two stages: two shards and jobs; three shards and one job | 381,017; 4,647,465 |
| `wide_move` | A probe of the target misses no batch; a move ends only when all has arrived | 610,750; 822,958 |

Each model also has `REACH` searches, which show that a good ending is reached after the span has changed or an attempt has missed. `models/checks.txt` lists all the searches.

**What they leave out.** A shard is a linearizable log, so there is no Raft, and no marks. There are at most three shards, two tuples at a time and three attempts. They are not checked together:
the later ones assume the first one's result. The only liveness that is checked is that a take does not stop short while one shard is down. Nothing shows that a probe ends while spans or tuples keep changing.

They have no priorities, delays, batches, full disks, forgotten records, dropped spaces, backups or policy. Delayed and parked tuples count as claimed ones. `count`, `top`, `held` and `requeue` are argued from the scan.
The simulation covers those with `SHARDLINE_TEST_RESTLESS_SPANS`, which makes bags widen at eight tuples and narrow within a second.
