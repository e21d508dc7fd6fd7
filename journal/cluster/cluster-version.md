# The cluster version

## The problem

Release 0.1 (b6b8831) documents a rolling upgrade, but its replicas panic on a command that they do not know and skip a field
that they do not know. The first change to the log would have killed the old nodes or, worse, let replicas differ in silence.
This came from reading the code, before any such change was made. Shared claims were the first.

## When the version rises

| Option | Verdict |
|---|---|
| An operator's command, after the last node | Rejected. It allows going back for longer, but a default cluster would never get its fixes. |
| Raise when all report support, and mark the folders afterwards | The first plan. A node can report, stop, and come back as the release before it hears of the raise. Its folder is unmarked, so it starts. It is now a planted bug. |
| Log an intention in the catalog, mark, then log the raise | Rejected on paper. A released node that applies the intention drops the field, and its copy of the catalog then differs from others with the same number. |
| Ask for the marks in the catalog leader's news, which is not logged, and log the raise when all report them | Chosen. The mark is durable, so no report can be out of date. |

Its cost: an old node that joins between the marks and the raise holds the cluster at version 1, with folders that cannot go
back. Upgrading or removing that node ends it. The catalog's leader is the only proposer, so it keeps joins and the raise apart
in memory, and the change itself needs no condition.

A mark does not cover an old copy of a folder. The release ignores any message whose first byte is not 1, so members put the
cluster version there. Only the refusal of a join still starts with 1, so that the release can print it.

## Gateways, leaders and followers learn at different moments

A leader could have refused or stripped a command that is ahead of its own catalog. A client that was told "version 2" would then
be charged a try at random. Instead only the gateway strips. A command that needs version 2 is then proof of the raise, and the
leader logs `Version` ahead of it. Followers need no catalog at all. The machine stops on a command that is ahead of its log, as
it does on an unknown one, so every simulation checks the order.

A client that moved to a gateway with an older catalog would have its `alone` dropped. So the hello repeats the highest version
that the client has seen, and such a gateway turns it away. Busy clients send no pings, so the raise comes with any reply.

## Backups

The released `shardline backup` decodes the catalog into its own struct and writes format 1, whatever the cluster holds. The
released `restore` would then open version 2 snapshots and drop what it does not know. The request now says what the program
supports, and an older one is refused. That breaks an old cron job loudly, which is better than a backup with a wrong label.

## Tries

The leader lists a shared claim among an `Expire`'s orphans unless it has passed its maximum age. The machine looks at `shared`
again, since a renewal with `alone` may be earlier in the log and not yet applied when the leader decides.

## Checks

- The real release and the new program, three nodes, with both ages of the Go and Python libraries at once: one node upgraded, two,
  one taken back, then all. One run did 6,700 jobs, each once, in 20 s with the builds, on a busy machine.
- 300 seeds of the ordinary simulation with an upgrade, and attempts to go back, during its first round of faults. None failed.
  The old program there is the new one with a lower `Config.Supports`, so only the first check runs the release's code.
- Four planted bugs, all caught.

## A failure that was not the version's

`TestOpenProbesEndWhileLeadersKeepMoving` failed after the first commit, with 5.9 s against a limit of 5 s. The extra entries had
only changed the run's timing. A trace showed round two missing on one shard after another. Replicas that had started from a
snapshot lacked the probe's mark, because marks were not saved. Checkpoints now hold them. The release ignores the key, and
drops it at its next checkpoint, so a stale mark cannot come back.

| Slowest probe, over seeds 1 to 16 | Over 5 s | Worst |
|---|--:|--:|
| Before the version | 3 | 6.7 s |
| With it | 7 | 6.2 s |
| With marks in checkpoints | 0 | 2.6 s |

## What each version changes

| For | Version 2 adds to a shard's log and checkpoints |
|---|---|
| Speed | Commands as arrays, packs, a `Settle` of many claims or of jobs ahead, and a `Take` from several bags |
| Claims | `Elapse`; shared leases, a `Renew` that ends the sharing, and an `Expire` that counts losses; losses and interruptions in a job's note; returned jobs and take-backs; each claim's client and stamp |
| Memory | `Spill` and spilled records, an `Acknowledge` of an unnamed take, and a `Close` that refuses a claim |
| Steering | Priorities and delays in runs of tuples, `Promote`, a `Take` that moves its tuples, ranges in patterns, and the update `set` |

| For | Version 3 adds or changes |
|---|---|
| Large records | A backup has values of over 8 MiB in pieces |
| Long first fields | A bag's key of over 1 KiB is stored with a label, once the folder is marked |
| Named open takes | An `Advance` may end only the copies with its library ID, as cancelled or refused. That is recorded under the slot, and no later `Advance` of theirs counts |
| Delays | A `Promote` with a budget of 0 starts all new timers, and moves nothing |
| Tokens | A revocation may take the catalog 64 KiB past its limit. A change of a setting may list `given` settings, which must still hold. A record's `hides_until` ends the first tokens whose authority was made no later. That time, in Unix nanoseconds, is the serial number in the authority's subject |
| Copies | Branches, whose ID stands for the cluster's in envelopes; inquiries and their answers, which have no stamp |
| Backups | Orders and replies that go through a third node |
| Members | Joint memberships, in the log, in checkpoints' headers and in vouching's answers |
| The catalog | A rebuilt catalog has a generation in the high 32 bits of its version, and of its group's indexes, terms and replica IDs. That is the calendar's period of 4 s since 2026, or a later one than the copy's, above 4 bits that are zero unless release 0.3 made it. Its space IDs are above 2^20 times the generation. It lists the shards that have not settled since, and the leaving nodes that have said with a `Vacate` that they hold no replica. It names the processes of its founders. After a loss that release 0.3 accepted, the group's terms are 2^31 or more into their generation, and its last entry holds the first version of the next |
| Space IDs | A change that makes, empties or drops a space names the `least` ID that it may give out. That is the milliseconds since 2026 on the catalog leader's clock, plus 2^20 times the catalog's generation, or plus its `SpaceLead` if that is more. A restore sets that to how far the backup's last ID was ahead of the clock |
| The cluster's clock | The ledger keeps the highest stamp of any entry, from which a new leader goes on |
| Scans | The ledger counts updates and moves within a space, by bucket of signatures, of types, of first fields and of arities, or under up to 256 of their own patterns. A scan's cursor names its view, and the unlogged call `Readers` names the views of connected clients |
| Takes that wait by offer | The call `Queue`, which is not logged |
| Outboxes | The calls `Standby` and `Carry`, neither of which is logged; the notice that a call has stalled; a lone `Settle` may be answered as undecided; `Renumber`, which the ledger lists, and a `Deliver` without messages, which skips numbers |
| Steering | The calls `Ship`, `Arrivals`, `Turn` and `Requeue`, none of which is logged; a `Close` that ends a move for a full target, or at a load's jobs |
| Shipments | A move's pick may have a shipment's number as its secret. If its tuples have gone, the match that stands in for them is announced. `Abandon`; messages that start with the byte 1 and announce a shipment or its end; the ledger's lists of announced and expected ones. A delivered withdrawal counts ahead of its number. The notice that a shipment is overdue; a `Carry` may ask only for the ends of shipments. A space's record `M` says that a move may have brought numbered jobs |
| Takes | If the tuples that a leader picked have been updated, the next match of their bag is taken, whatever other priorities the space has. If that needs a long search for later values, the take is tried again |
| Claims | An ending that passes a job over, with its streak and stamp in place of an error; both are kept in the job's note |
| The ledger | Each space's buckets are records of their own. A new bag's count of finished jobs may take the place of others, and the spaces that have lost one are listed |
| Past jobs | The ledger has hashes of the patterns that have claimed, and of the values of finished jobs, where 0 stands for values that were not noted. Tuples that were moved to another space are tallied apart from cancelled ones, under their bag's key with area 3 |
| Sums | An add in a finish that overflows parks its sum and later deltas, and an add does not start such a sum anew. The error in the parts' notes is what marks them, so its text never changes |
| Requests | `Undo`; digests of named requests that cover a claim's lease, a release's interruption, a renewal's end of sharing, a move's target by name, and a finish's schedules however they are written; a `Spill` of a large answer deletes its slot's earlier copies; answers on shelves, which a `Drop` or an `Acknowledge` frees; a `Drop` also replaces its space's large answers in memory with a refusal; an `Advance` that a full disk refuses |

| For | Version 4 adds or changes |
|---|---|
| Placement | A space that is made or emptied has `JoinsNumbers`, and its signatures are hashed with each float after the first field as an int. A `Move` to such a space has a key whose field is -1 |
| Wide bags | Commands 41 to 46; the calls `Spans` and `PartReport`, which are not logged; an `Out` with an attempt; a message that names its bag; spans and parts in the ledger, and the buckets of updated bags; a part's record of an update's try is keyed by its home (4 bytes) and its family's signature |
| Bags that keep their best | `SetCap` and `Trim`; the call `Describe`, which is not logged; a cap in the catalog's record of a bag and in `Obey`; the ledger lists capped bags, and each has a record in its space, under `K` and its signature, with its cap and the rank of each tuple |
| Watches | `BeginTenure`, and the ledger's list of those; the call `Follow`, which is not logged; the ledger counts each space's batches that get another priority, and each leaves a record of its old and new numbers, under `P` and that count modulo 16,384 |
| Scans that outlive their leader | `OpenView` and `DropView`, and the records of views |
| Columns | Column blocks in runs of tuples, in the store's blocks, and in the recorded tuples of a large take, which then has the key `x` |
| Leases of connections | `Assign`, and what it says in a claim's record; the calls `Report`, `Heartbeat` and `Starved`, which are not logged |
| Quotas | A space's quota and share in the catalog, and its size in the ledger; `CountOn`; a `Close` that refuses for a quota; the calls `Book` and `Measure`, which are not logged |
| Groups of jobs | A run may name its group, and a note the group of its job. A message that starts with the byte 7 counts ended members, and the ledger keeps those that wait for results. A record `G` and the group's ID, in its space, has the members that are left and the place of the last job |
| Pauses | A space's paused patterns in the catalog and the ledger; `Pause`; the call `ReserveJob`, which is not logged |
| Writes that meet a dropped space | The call `Inquire`, which is not logged, and `check` in a client's write; a named `Out` or `Update` also leaves a record without an outcome in its slot |
| Large values | Commands 57 to 62; the calls `TouchPut`, `GetPiece` and `ListValues`, which are not logged; their records; an ending that parks a job at once |
| Recovery | The catalog has a base for each shard that was founded again. That is the Unix time in microseconds, or 2^20 above the group's highest term and index if that is more. The group's terms, indexes and replica IDs start above it, and a replica with a lower ID takes no part. A record of another node's start counts only if its commit index is the `starts_since` of `identity` |

| For | Version 5 adds or changes |
|---|---|
| Labels | `identity` and backups have format 5 |
| Groups in wide bags | An `Out` of groups may have an attempt, which needs an open part of its members' bag. CheckRoom (94), which is not logged, asks whether a shard that it would post to has room |
| Named outs | `Redirect` is logged. A name's record with the status `Wide` bars the attempts up to its own |
| Loads | A plan names the last recovery before its rows were sent, which the reply to `space` tells at any version. Earlier releases ignore both |
| Caps | `BarClaims` is logged. The ledger lists the bags that were claimed from, and the bars in force. Past 1,024 such bags of a space and shape, each has an empty record, whose key is `J` and its signature's hash |
| Batches between nodes | One with the flags of both a memo and an echo wraps another, so that a leader can use two relays |
| Names | A new record's digest has the bits `7ff8000000000001` for each NaN |
| Takes | An Undo may have the name of a drain's take, whose members hold their groups until it is acknowledged. Gateways send `WatchJobs` and FindNotes (95), which are not logged |
| Claims | The lease of a named attempt has its client as `holder` |
| Claims | A lease may have `backstop`. The ledger keeps up to 2,048 values of each field of finished jobs |
| Removals | A full table of their tallies drops those of the most crowded families |
| Claims | The ledger has the time that each claim has used in `cu` |
| Values | A deletion also compares the size. A job's own values do not count against it at the shard's limit |
| Values on a full disk | GiveBack (52) takes jobs back. PutWaits (98) tells a put's home how far it has got, and ListStuck (99) asks for the jobs that hold room. Neither is logged |
| Probes | At any version, a watch's Dry may have places in the log, `df` and `ne`, and the answers to a Recheck and a wait may have `lacks`. Earlier releases ignore them, and so the bit of a Recheck's `lacks` that says that a stage has no links. Gateways send Hurry (86), which is not logged |
| Announced results | The request announce (34), and the messages Announcement and Announced between nodes. Nothing is logged. Release 0.6 declines the request and ignores the messages, at any version |
| Backups | An order may ask for an echo, and may give a freeze more time |
| Repair | Consensus messages 80 and 81 ask for the tuples of damaged blocks, and supply them. A node's condition counts its unbridged replicas. Older nodes ignore all three |
| Recovery | A testimony names its catalog's founding, which older nodes skip. `identity` keeps what `recover` last listed, and the last branch that proved to be a rehearsal. A large catalog is sent to a paused node in parts. Respan gives up open puts. MendValues (55) deletes broken values, and the ledger has its generation in `vm`. CheckPieces (108) and CheckValues (109) are not logged |
| Capped bags | A drop counts as a replacement for scans. A ranking of over 8,192 tuples has its better part in pages: `Qp`, a number and the signature. `Qi` and the signature lists them, and the tuples in them that were taken |
| Sums | Convert (27) and Converted (28) make floats of what a first float's entry does not reach. The ledger has those under way in `cv`, and the record `F` has a wide family's converted fields. A tuple that gets floats keeps its note. A bag that sums enter gets its family's cap. A pause, its end and the width `ordered` cover a whole family. TopOfEach (89) and FollowNumbers (119) are not logged |
| Pending updates | An update with `follows` runs after the earlier ones of its finish. The cancel of any copy ends one that has not been sent. An update also becomes pending while a shipment may bring its match |
| Restores | A catalog that is restored from a backup of version 4 has `Uncounted`, so its shards count their groups again. So does a shard that has had a Respan and no Recount. A backup's setting `recoveries/unharmed` has the ID from which spaces are younger than its recoveries |
| Groups of jobs | A report's message has tag 8, its groups' space and signed counts. A moved member's run has that space as a seventh field, and its note as `gn`. The record `gm` marks a space with such members, and `gn` has the notes that runs share in a block of 256 numbers. The ledger has the reports that came before their last jobs in `ge`, and those that wait for an undo in `gt`, until ReportTaken (53), which gateways put off with `KeepTaken`. MarkTaken (4) lists a take in `gu` if its taker never confirms. Recount (54) and messages with tag 9 count groups again after a recovery, and `gc` has the state of that. A repeated Recount is its next step. A group's record is then followed by the recount's base as a varint, and counts as zero under any other |
| Deliveries | A Deliver is answered once it is stored, with the numbers of the messages whose updates are pending. Arrived (26) keeps those messages' jobs in the ledger, under `rn`. AwaitRuns (87) and CarryOn (88) are not logged |
| Quotas | Shard 0 logs each shard's `Booking`, and its ledger keeps the latest ones. In the decision of an `Update`, `Try` or `Resolve`, `Deferred` is one more than the bytes by which clients' updates may grow, and any more text is growth. The others stay undecided, in a `Try` with the code `deferred`. `Tried`, `Resolve` and PutOff (51) move such updates to the end of their queue. Every ledger has the size of the tuples that named requests keep, and the recorded outcome of a named claim or update has `y`. The answer to a `Measure` has a negative `Ahead` for a space that the shard has not booked in full. Leaders send `FindTake`. At any version, a refusal for a quota has `q`, which earlier releases ignore |

The tests of older versions outside the machine have since [been removed](upgrades-start-from-05.md).
