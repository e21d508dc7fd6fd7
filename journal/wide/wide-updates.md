# Updates and moves of wide bags

An update changes one match, or creates its tuple if there is none. In a [wide bag](wide-bags.md) the match may be on any shard of the span, and "none" needs a probe. A finish's update has
no gateway to look after it. Refusing updates was no option, since a program would pass its tests and then fail at scale. A name in brackets is the broken variant of `models/wide_update.pml` that drops a rule.

## The design

Every update goes to the home, as before. If the home has a match it runs at once, so a narrow bag pays one lookup in an empty map. Otherwise its entry makes it **pending** (`machine/pending.go`),
and the home's leader sees it through in **rounds,** one at a time for each pattern (`leader/rounds.go`).

1. The leader takes the oldest pending updates of a [family of bags](../requests/ints-and-floats.md#wide-bags), up to 128 patterns that cannot see each other's writes (`leader/batches.go`).
2. For each pattern it probes the home and the parts [`HOME_ALONE`, `ONE_PASS`, `PARTS_ONLY`].
3. It logs `Resolve`, which runs updates at the home or marks them as sent to a part. A tuple is created only after a "none", and only if the span has gained no shard since the round began [`ANY_EPOCH`].
4. It calls each part with `Try`, whose answer the part records under the call's number. It logs that answer as `Tried`. An update that missed is pending again [`RESEND`].

| Case | Rule |
|---|---|
| A created tuple counts from the probe's instant, but is stored later | From that instant on, the home holds back the second round of the probes that could see what it creates [`NONE_PASSES`]. Each waits for all the rounds whose instant has come, and for no later one (`leader/creations.go`, `models/wide_creations.pml`). |
| A finish's update | Its message is [running](running-messages.md) until the update has run. Before version 5, the home answered its `Deliver` only then. A finish on the home posts an empty message to its own shard. |
| An update that came during a round | `Resolve` runs it too if the home then has its match, as it would have on arrival. |
| Two patterns have matches on one part | The second `Resolve` waits for the first `Tried`, since a part remembers only its last `Try`. |
| A cancel | It ends an update that has not been sent, and otherwise waits for `Tried` [`CANCEL_SENT`]. |
| No match, and no initial tuple | The update leaves the queue, and its gateway gets `Wide`. That waits as a blocked `rd` does, and then sends it again. |
| A finish's add overflows on a part | The sum comes back in `Tried`, and the home parks it, where the next add looks. |
| A part's disk is full | It refuses a client's update that would grow. A finish's stays pending. |
| The home has lost writes | Numbers start above the term of the loss. A part that has run a later `Try` says so, and the earlier one's outcome is unknown. |
| A shipment is expected | The round waits for it. Before version 5 it could not, since the shipment's messages might be behind a delivery that waited for the round. |

## The first design, and why it was not built

It sent `Try` and `Tried` through the outboxes. A home could then never hold back a delivery, since its `Tried` might be behind it. So each sender had to keep the jobs of messages that had arrived but were pending,
ask again about them, and hold back new finishes. Closing a part and `recover` had to know of all that too. A direct call cannot be behind anything, so the home can simply answer late. Senders, `wait`, parts and recovery then needed no change.

The price is that a finish waits for the pending updates of earlier finishes between the same two shards. Its own effects are stored meanwhile.

It also said no "none" while any update that might create was pending. A hot counter on a part is always pending, so that would have starved the probes of overlapping patterns. Only the time between the instant and the entry matters,
and a probe's instant lies before its second round. So it is enough to delay that round. That needs no replicated state either, because a new leader serves nothing before the old one's entry has been applied or lost.

Both rules were first coarser. Any change of the home's epoch voided a "none", and a round held back every probe of its bag. On four busy cores, with spans that changed all the time, updates then took up to 8.6 s.

| Other option | Why not |
|---|---|
| Fetch the match to the home, and update it there | A tuple in flight needs shipments, and a scan would miss or repeat it. |
| One round at a time for a whole bag | Built first. An update waited for two rounds, and each for its slowest pattern ([bug 641](../open/641-wide-updates-stall.md)). |
| One probe for all of a round's patterns | Any match ends it, so a table's updates would start it again for each. |
| Blocked updates wait in the leader | The gateway already has probes that follow a span and share their memory fairly. |

## Speed

`BenchmarkUpdatesOfATable` in `test/` adds to a table of 200,000 rows on three nodes, from one client, and checks the sum. These are updates a second, in one run on a quiet machine of 32 cores.

| The row | Narrow, 1 caller | On 64 shards, 1 caller | Narrow, 256 callers | On 64 shards, 256 callers |
|---|--:|--:|--:|--:|
| Always the same | 968 | 220 | 61,300 | 24,600 |
| Any | 1,040 | 189 | 50,900 | 3,930 |
| A new one | 1,060 | 228 | 53,400 | 3,040 |

An update that misses the home asks every shard, so its cost grows with the span. A table that is updated by key belongs in a keyed space. Sending a round's patterns to a part in one call would save most of the messages, and was not tried.

Those figures are from one round at a time. On four busy cores, any row of the wide table had 3,060 and 3,570 with 256 callers. A round for each pattern made that 2,120 and 2,050, since the leader
compared all patterns again whenever one ended. Refilling the 128 only once half are free gives 3,110 and 3,320.

## Moves

Routing a move as an open take was nearly all that it needed. A batch for another space stays on its shard if the target has an open part there, and is otherwise shipped to the target's home (`machine/move.go`).
The source asks for no part. A large target widens by its size, and the batches then stay where they are.

## Checks

The model holds with 599,193 states on two shards and 24,324,830 on three, and each broken variant fails. It has two updates of one pattern, and no numbers. So the test for conflicts, late copies of a `Try`, and overflows are left to `leader/rounds_test.go`.

Of nine bugs that I planted there, seven are caught. The other two drop guards against races that I could not script: the leader's last look at its watch on the home, which matters only if its stream to itself has restarted, and the end of a "none" once one update of its pattern has run.

**A bug that the tests found.** Followers decode each command over the last one of its kind, so a `Try` kept fields that only the one before it had. The leader, which does not decode, was right. The tests now replay their logs.
