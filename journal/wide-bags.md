# Wide bags

**This is a design, and is not built yet.** Six Spin models check it (`models/wide_*.pml`). A name in brackets, such as [`NO_EPOCH`], is the broken variant
that drops that rule and fails. A rule without one is only argued. Nothing here was measured.

## The problem

A default bag lives on one shard. Added servers take none of its load or data, it refuses its millionth claim, and one disk must hold it. A keyed space escapes that,
but only if its owner thought of it beforehand. A bag should spread by itself, and every call that works on a narrow bag must still work.

## The design in short

A bag's **home** is the shard that its signature hashes to. A **part** is its share on another shard. Its **span** is the home and the shards that may have a part.

1. **Every shard that holds anything of the bag is in the span, which the home's log has.** Stored tuples never move, and no shard forwards one.
2. **A request on a wide bag runs as one with an open pattern does today,** over the span: pools, attempts, hints, stock and the two-round probe.
3. **"Wide" is for good.** The span may shrink to the home alone, but the home never again runs a directed take of that bag.
4. **An `out` uses attempts too.** A finish or a move stores tuples on its own shard if that has an open part, and otherwise sends them to the home as today.
5. **Updates go to the home,** whose leader finds their match with a probe.

Only bags that are placed by their signature can be wide. Keyed bags stay as they are.

## State

| Where | Record | Fields |
|---|---|---|
| Home | One **epoch** for each space | It is 0 without a wide bag, and rises with each change to a span there. Its high 24 bits count recoveries. |
| Home | One span for each wide bag | The signature; for each listed shard, its last **order** (open or drain) and that order's epoch; whether a part has ever closed |
| Home | Pending updates, in order of arrival | A number, the update, its origin (a request, or a sender and its message's number), and the part that it has been sent to, if any |
| Home | One bit beside each bag | It has been updated. |
| Other shards | One part for each bag that has ever had one there | Open, draining or closed; the epoch of the last order obeyed; the receipts that it **owes** (below) |
| Any shard | Unfinished messages | The number and jobs of each message that has arrived, but whose updates are pending |
| Catalog | In each `Space` | The default width, `auto` in new spaces and `ordered` in older ones; the owner's choice for single bags; the **listings** of wide bags, in order, each with a random **token** |
| Gateway | A cache for each space and home | The epoch and the spans |

A drop of the space deletes all of these. Emptying it keeps the owner's choices only. The records are in checkpoints and snapshots, like the ledger.

## Commands and calls

| Kind | At | Logged | What it does |
|---|---|---|---|
| `Widen{Space, Signature}` | Home | Yes | Makes the span, with the home alone, and raises the epoch. |
| `Enlist{Space, Signature, Shards, Order}` | Home | Yes | Raises the epoch, lists the shards, and gives them that order. |
| `Obey{Space, Signature, Order, Epoch}` | Part | Yes | Makes the part open or draining, if the epoch is above the last obeyed [`STALE_ORDER`]. An order to drain is answered once the part has closed. |
| `ClosePart{Space, Signature}` | Part | Yes | Closes a draining part that holds and owes nothing, as judged when the entry is applied. |
| `Unlist{Space, Signature, Shard, Epoch}` | Home | Yes | Removes the shard and raises the epoch, if that was the epoch of its last order [`STALE_CLOSED`]. |
| `Respan{Recoveries, Bags}` | Home | Yes | See [recovery](#backups-recovery-and-upgrades). |
| `Resolve{Numbers, Shard, FoundNone}` | Home | Yes | Runs pending updates at the home, or sends them to a part. |
| `Spans{Space, Epoch, Wait}` | Home | No | Answers with the epoch and spans, behind a read barrier. With `Wait` it does so only once the epoch differs. |
| `PartReport{Space, Signature, Shard, …}` | Home | No | Gives a part's size and load, or asks for a part for results or for an undo. |

There are two new outbox messages, `Try` and `Tried`, and one new status, `Wide`. `Answer` gains `Epoch`, `Spans` and `Pending`, and `Delivered` and `Carry` gain `Pending`.
None of the logged commands is refused for a full disk, except that `Resolve` follows the rule of an update.

Clients see two changes. An `out` may get offers and hints, as a take does. A reply may have `token`, which requests repeat.

## Changing a span

**Widening** has four steps, and each waits until the one before is applied.

1. The home logs `Widen`.
2. Its leader has the catalog list the bag [`LIST_FIRST`]. The catalog refuses if the owner has chosen `ordered` meanwhile, or if the space has too many listings.
3. The home logs `Enlist`.
4. Its leader calls each shard with `Obey` [`OPEN_FIRST`].

Later changes need only the last two steps, so they go on while the catalog is down. Each leader of the home repeats step 2 if the listing is missing, and step 4 for every listed shard.
So nothing depends on a leader's memory. Orders do not use the outbox, where they would wait behind tuples for a full shard.

**Narrowing** is an order to drain. A draining part takes no new tuples, but serves takes, and its jobs come back to it. Its leader logs `ClosePart` once both of these hold:

- It has no waiting, claimed, delayed or parked tuple of the bag, at any priority [`CLOSE_CLAIMED`].
- It owes nothing [`CLOSE_OWING`]. Each finish of its jobs and each move of its tuples notes its receipts in the part, the latest for each destination. They are owed until they are delivered and not pending.

The home then logs `Unlist`. Request records, tallies and the closed part's own record stay.

**A shard other than the home stores new tuples of the bag only in an open part, and it decides that when it applies the entry** [`STORE_CLOSED`, `GATEWAY_PLACES`].
A gateway's span is only ever a guess about where to write.

## How a gateway learns a span

A gateway takes a bag for wide if the catalog lists it, or if the home has said so. It may hear of that late.

- The home's answers to `Watch`, `Recheck`, `Count`, `Scan`, `Top`, `Held`, `Requeue` and `Arrivals` carry its epoch for that space. If that is not the cached one, the gateway fetches the spans and acts as the table below says.
- The home answers `Wide` to the calls that only directed requests make: attempt 0 of a take, `Queue`, and a `Read` that has no match. It gives that answer to the parked ones when it has applied `Widen`, in steps [`EARLY_WIDE`].
  A wide bag's version is zero, so no copy of it is ever confirmed.
- While a pool, a stock table or a blocked read uses a home's spans, the gateway keeps one `Spans` call waiting there [`NO_WAKE`]. All patterns share it.
- **While that call's link is stuck, those use every shard of the cluster** [`CACHE_IF_DOWN`]. Asking a shard that has no part is always harmless. So a match is found although the home is down.

A pattern that asks every shard today is unchanged. One with a single untyped field asks up to five homes today, and now also their spans. It keeps the waiting call even if it knows of no wide bag.

## Takes and claims

A copy of a request that has no attempt names **attempt 0**, which is today's directed take at the home. For a wide bag, the home looks for the request's record first [`WIDE_FIRST`].
If there is none it answers `Wide`, **and logs nothing**. That answer is final because the bag stays wide [`NARROW_AGAIN`]. A `Take` of attempt 0 that lies behind `Widen` in the log gets the same answer.
So one entry ends the directed waits of any number of takers. The gateway then goes on as `openTake` does after a miss.

A gateway that knows the listing passes over attempt 0 in two cases, and in no other [`SKIP_HOME`, `ALWAYS_HOME`]:

- The copy is its request's first (`gateway/firstcopy.go`), or it has `offers` and so never had an attempt 0.
- It carries the token of the bag's listing or of a later one [`NO_TOKEN`]. That proves that it was first sent after `Widen`.

A gateway puts the space's latest token in its reply to a space lookup, and to any request that had another. A client fixes a request's token when it first sends it [`LATE_TOKEN`].
Tokens are random so that one from before a restore or a recovery proves nothing false.

**A request with an attempt runs as an open take at every gateway,** even one that takes the bag for narrow [`IGNORE_ATTEMPT`]. Today's `directedTake` ignores the attempt.

**A named take enters its attempts on the bag's home,** and not on the shard that its name hashes to [`HASHED_HOME`]. So it needs one shard besides its attempt's, as today. Two rules join its two records there:

- `Home` and `Advance` return the outcome of attempt 0 if it has one, under the name or as a cancel under the library ID [`BLIND_ADVANCE`]. That outcome is `Done` too, so the answer must tell it from an attempt in force.
- Attempt 0 of a name that has a home record is not run, and gets `Wide`. This covers `Close`, which does not know its bag [`BLIND_CLOSE`], and `Out` [`BLIND_OUT`]. An `Acknowledge` that finds no tuples under such a name gets `Wide` too.

After `Wide`, a named take, its acknowledgement and a recalled move all go on from the home record, as those of an open pattern do.

**The fourth promise keeps its two exceptions.** A take waits for the shard of its last attempt, and a named one also for the bag's home. The first covers attempt 0 whenever that may have been made:
the gateway had not heard of the listing, or a client without the token has sent the request on a second connection. A library of release 0.3 never has the token.

## `out`

An `out` without an attempt runs at the home, as today, however wide the bag is. **Only its client or its name's record can send it elsewhere** [`GATEWAY_PICKS`].

An attempt counts only if all the tuples have one signature, which has no key, and are for the waiting area. Every gateway judges that alike, from the request alone. The batch stays atomic.
The parcel is still addressed to the home, which never misses. Any other shard logs a miss if its part is not open or its disk is full [`UNLOGGED_MISS`], and the gateway then offers the next attempt.

- **Unnamed.** A reply's hint names the shard for the client's next `out` of that signature. A gateway makes an offer only after a miss, so an older library never gets one.
- **Named.** For a large batch, the gateway enters an attempt with `Advance`, and sends the tuples to that shard. That costs the home a small entry. `load` spreads in this way with no change of its own.

An `out` of several signatures goes to their homes. A library may split a large one by signature.

## Finishes and `wait`

For each bag that it takes for wide, the gateway packs a finish's tuples as a message of their own. That is addressed to the home, and shows its signature unopened.
The job's shard stores it in the finish's entry if it has an open part, and otherwise posts it. A request that also updates that bag keeps its tuples and updates in one message for the home, so they stay in order.
Gateways may pack a retry differently, since only the job's shard records it. A leader that posts many tuples to one bag asks for a part.

A finish's next claim comes from its own shard, as with an open pattern.

`wait` makes one probe over the spans of all its stages, and compares the epoch of each stage's home [`ONE_EPOCH`]. A finished job counts as work on its shard until its messages are delivered and not pending [`ARRIVAL_ENDS`].
Markers of loads stay on their homes.

## Moves

A move is a take, so it uses attempts. A change of priority stays on its shard, even in a draining part.

A batch for another space is stored by the take's own entry if the target bag has an open part on that shard. Otherwise it is a shipment to the target's home, which keeps it [`HOME_PASSES_ON`].
The source asks for a part as it does for results, so a wide bag stays wide when it moves. An announcement that turns out needless is withdrawn, as today.

After "none", `Arrivals` goes to the source's whole span, and the home's answer must have that span's epoch [`CACHED_ARRIVALS`]. Turns are taken at the cached spans, which always include the homes, where rivals meet.

## Updates

An update changes one match or creates one, and a finish's update has no gateway to look after it. So every update goes to the home, as today, and **the home's leader sees it through.** The parts go on taking tuples.

1. If the home has a match, and no pending update conflicts, the update runs at once. Otherwise its entry makes it **pending**. A copy of a pending request joins it.
2. The leader probes the whole span, the home included [`HOME_ALONE`, `PARTS_ONLY`], for each pending update that has no earlier one in conflict [`SIDE_BY_SIDE`] and has not been sent [`RESEND`].
3. If a part has a match, `Resolve` posts the update there as `Try`. The part runs it if it still has a match, never creates one, and posts `Tried` with the outcome. The home then records that outcome, or goes back to step 2.
4. After a match at the home, or a "none" of two rounds [`ONE_PASS`], `Resolve` runs the update at the home. Only after "none" may it create its tuple. One without an initial tuple then leaves the queue undecided,
   and its call waits in the leader for a match anywhere in the span, as it waits today.

A created tuple counts as existing from the probe's instant, but is stored later. So **while an update that may create is pending, the home says no "none" for a pattern that overlaps its own or matches what it would create** [`NONE_PASSES`].
Becoming pending ends such watches and marks, and new ones wait [`LIKE_SHIPMENT`]. The leader's own probes for updates are exempt, and share no token with others.

Two updates **conflict** if their patterns overlap, or if either may write a match of the other's. Conflicting ones run in their order of arrival. A run of updates with equal patterns shares one probe and one `Try`,
whose part stops at the first that has no match. So a hot tuple on a part is updated in batches.

| Case | Rule |
|---|---|
| A cancel | It ends an update that has not been sent. Otherwise it waits for `Tried` [`CANCEL_SENT`]. |
| A finish's update | The answer to `Deliver` lists the sender's messages that have pending updates. `Delivered` keeps their jobs, and their finishes are not answered. The sender asks again with an empty `Deliver`. A finish on the home itself is kept in the same way. |
| Too many are pending | The sender holds back new finishes. **The home never turns a delivery away for that,** since the `Tried` that it needs may be behind it in the same outbox. |
| An add overflows on a part | `Tried` brings the sum to the home, which parks it. That is where the next add looks for it. |
| A keep-best's precheck | It gets `Wide` unless the home has a match, and the finish then goes whole. |

An update of a tuple on a part takes a probe and four commits. A creation takes two rounds and two commits, and later updates of that tuple run at the home at today's speed.

## The other operations

| Operation | On a wide bag |
|---|---|
| `inp`, `rdp`, and the end of a `cancel` or `move` | The two-round probe over the span. It starts again if the home's answer to either round has another epoch [`NO_EPOCH`, `TRUST_CACHE`]. A span of one shard needs one round. |
| `rd` | As with an open pattern. A claim's read that gets `Wide` is left to the client. |
| `count`, `top`, `held` | They ask the span. If the home's epoch differs, they also ask the shards that are new. The home's `Past` is at least "unknown" once a part has closed. |
| `scan`, `requeue`, pages of `held` | They visit today's candidates first, and then the parts by rising number. **A cursor names a shard,** which need not be in the span any more [`INDEX_CURSOR`]. Before it goes on to a part or ends, the gateway confirms the span, unless the home has just answered. An empty cursor always means the first of today's candidates, since a `requeue` is recorded on its cursor's shard. |
| An undo | It goes to its attempt's shard. If the part there has closed, the undo stays undecided while the leader asks the home for a draining part [`UNDO_CLOSED`]. |
| `renew`, `release`, `fail`, leases, delays | Unchanged, since a claim names its shard. |
| The list of bags; dropping a space | Unchanged, since they ask every shard. |

## What a wide bag gives up

The manual must say these. Order, priority and an update's "oldest match" hold within each shard. A `count` is not one instant, a batch comes from one shard, and a blocked `rd` may miss a tuple that is taken at once.
A probe needs the whole span. An update needs the home and its match's shard, or the whole span to create. An undo needs the home too if its part has closed. Takes have the two exceptions above.

`bag set --ordered` on a wide bag drains every part, and one order is back when the last has closed. Its takes still use offers, which cost a round trip when there is no hint. A span of one shard should use `Queue`, which keeps takers in order.

## Policy

The home's leader decides, from the parts' reports. No answer depends on this, so the numbers can be tuned.

- A bag stays narrow below a million tuples and 1,000 jobs a second. It never widens by itself once it has been updated, or if its width is `ordered`. An update does not drain a bag that is already wide.
- For load, add shards whose leaders have no part, up to one for each node. For size, go on to all shards, so that servers which join later get a share.
- Give a bag of results a part wherever its jobs have one. Drain a part that has long been small and idle.

## Backups, recovery and upgrades

**A backup** is one instant of all shards, so spans, parts, pending updates and outboxes agree, and restored leaders repeat their orders. The catalog's listings must be among what `backup/cutting.go` compares before and after.
A backup with a wide bag has format 4, and keeps the count of recoveries.

**`recover`** can take the home back to before an `Enlist` or `Widen` [`NO_RESPAN`], or a part back to before it closed [`OWN_LOSS_ONLY`]. So each node reports the wide bags that its catalog or its replicas know.
The new branch has their union, and a count of recoveries. A leader whose shard has a lower count logs `Respan` before it serves anything, as it does `Renumber`.

`Respan` makes those bags wide, starts the epoch at the new count [`REUSE_EPOCH`], and lists every shard: open if it was, and otherwise draining. The empty ones close as usual.
It also ends each update that has been sent to a shard that lost writes, whose `Tried` may never come. Its outcome is unknown, and it is not run again. A home ignores a `Tried` of an earlier recovery that it does not await,
so the numbers of pending updates start at the new count too. A home that has lost writes may repeat an update that a part has already run, as such a shard may repeat a job.

**Upgrades.** No bag widens before cluster version 4, so no node of release 0.3 sees any of this. Its libraries work on wide bags, since they accept an offer for any take. Their unnamed `out`s go to the home.
Stored data needs no conversion, because a narrow bag has no record.

## Order of building

Pieces in one step own separate files, and can be built side by side. Paths are under `internal/core` unless they start with another layer.

| Step | Piece | Files | It needs |
|--:|---|---|---|
| 0 | The kinds, fields, status and wire keys above, with empty handlers | `shard/command/{spans,pending}.go`, the three tables of kinds, `protocol/wire` | |
| 0 | The probe as a package that a leader can use too | `gateway/{probe,fanout}.go` to a new `probe/` | |
| 1 | Spans and parts, open only; `Wide` and `Epoch` in answers | `machine/{spans,parts,requests,take}.go`, `leader/{spans,takes,reads}.go` | 0 |
| 1 | Listings, `bag set --wide` and `bag show` | `topology/catalog/spaces.go`, `cluster/admin.go`, `tools/cli`, the libraries' admin calls | 0 |
| 1 | The span cache and its waiting call; routes that can change | `gateway/span/`, `gateway/{routes,prepare,operation}.go` | 0 |
| 1 | Tokens, and hints for `out` | `client/session`, the Python session | 0 |
| 2 | Takes | `gateway/{take,opentake,offered,pool,stock,tours,urgency,acknowledge,recall,undo}.go` | 1 |
| 2 | Reads, pages and `wait` | `probe/`, `gateway/{rd,reads,copies,pages,top,held,requeue,wait}.go` | 1 |
| 2 | `out`, and results beside their jobs | `gateway/{out,effects,settle}.go`, `command/packer.go`, `machine/{settle,preview}.go` | 1 |
| 2 | Moves | `gateway/move*.go`, `machine/{move,shipments}.go` | 1 |
| 2 | Updates | `machine/{update,pending,outbox}.go`, `leader/{pending,expected,senders}.go`, `gateway/carriers.go` | 1 |
| 2 | Recovery and backups | `cluster/{recovery,backup}`, `machine/respan.go` | 1 |
| 2 | Changing spans in the simulation and the fault check; a planted bug for each variant | `verify/` | 1 |
| 3 | The policy, and `auto` as the default | `leader/widths.go`, `cluster/placement/parts.go` | 2 |
| 3 | Narrowing, and an undo on a closed part | `machine/{closing,undo}.go`, `leader/closing.go` | 2 |

`bag set --wide` must stay refused outside tests until all of step 2 has landed, since a half-built wide bag gives wrong answers. Step 2 already notes owed receipts, so that step 3 changes no stored format.

## Options that were dropped

| Option | Why |
|---|---|
| The home logs a miss for each attempt 0, so that a bag can become narrow again | It is safe, but a million parked takers cost a million records, and so does every take of a stale gateway. |
| Gateways learn that a bag is wide only from its home | One that starts while the home is down would send attempt 0 there and wait, beside matches on healthy parts. That is a third exception. The listing is one catalog entry in a bag's life. |
| Spans in the catalog | Every change would need the catalog, and a probe could not confirm a span by asking a shard that it asks anyway. |
| A closed part forwards an `out` or an undo to the home | It adds tuples in flight, and a parcel has no room for a job's tries. A logged miss exists already. |
| A part stays until its takes can no longer be undone | My first version, which held. But records last from 24 to 720 hours. |
| Orders travel in the outbox | My first version, which held. An undo would then wait for room on a full disk. |
| Updates are refused | A program would pass its tests and fail at scale. |
| The first update gathers the bag on its home | The bag may not fit, and a scan would miss or repeat tuples that move. |
| The first update stops the parts from taking tuples, so that one pass proves "none" | Claimed jobs still come back [`SEALED` with `ONE_PASS`]. With two rounds the stop gains nothing, and one stray update would put a campaign's results on one shard. |
| The outbox waits until a finish's update is done | The part's answer may be behind it in that outbox. |

Two guesses were wrong. I expected a pending update to be like an announced shipment, which holds up only the probes that come later. But if two patterns only overlap, the earlier probe's "none" has no instant [`LIKE_SHIPMENT`].
I also expected a late cancel to take a tuple after an `inp` had passed over attempt 0, as it [can with a hint](wide.md). That variant held, since a wide home runs no attempt 0, and was deleted.

## The models

| Model | What holds | States of each search |
|---|---|--:|
| `wide_span` | The span lists every shard that holds anything, and a probe's "none" is true; the same after `recover`; a scan; a blocked take | 2,793,234; 6,841,304; 184,849; 80,002 |
| `wide_take` | An unnamed take runs once and has only the first exception, through three gateways; an `out` | 1,137,157; 2,071 |
| `wide_named` | A named take has one answer and only the two exceptions; an `out` | 192,561; 34,871 |
| `wide_wait` | A `wait` over a circle of two stages: two shards and jobs; three shards and one job | 276,480; 2,523,948 |
| `wide_move` | A probe of the target misses no batch; a move ends only when all has arrived | 463,916; 650,270 |
| `wide_update` | Two updates and a probe are linearizable, on three shards | 6,254,198 |

Each model also has `REACH` searches, which show that a good ending is reached after the span has changed or an attempt has missed. `models/checks.txt` lists all the searches.

**What they leave out.** A shard is a linearizable log, so there is no Raft, and no marks. There are at most three shards, two tuples at a time and three attempts. The six are not checked together:
the last three assume the first one's result. The only liveness that is checked is that a take does not stop short while one shard is down. Nothing shows that a probe or an update ends while spans or tuples keep changing.

They have no priorities, delays, batches, full disks, forgotten records, dropped spaces, backups or policy. Delayed and parked tuples count as claimed ones. `count`, `top`, `held` and `requeue` are argued from the scan.
Both updates have one pattern and leave their tuple matching it, so the test for conflicts, shared `Try`s, blocking updates and overflows are only argued. A recovery is modelled once, between calls, and with no pending update.
