# Settings name a version, and leaders complete a cap

## The problem

A setting that its caller had given up could still run, and undo a later one. Three fixes had each guessed from the node's own clock whether the caller was still there, and the last one failed at the 36th freeze of 0.3 s (bug 1572). A cap had a second fault: its gateway barred claims on every shard and alone could lift the bars, so its death left a bag with neither claims nor a cap (bug 1594).

## Which version

The caller reads a version first, and the setting names it. A caller that has gone cannot read again, so no clock is involved. The options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Refuse unless the version is the catalog's or the space's present one | Each round admits one setting, so 320 at once would take 320 rounds and about 51,000 refusals. With the catalog's version, moves of replicas would refuse settings too. |
| Store a version with each bag, quota and pause | An unpause leaves no record to hold one, so pauses would need tombstones or one version for all of them. It would also be a second mechanism beside the next. |
| **Refuse only if a contrary setting has come since that version** | Chosen. |

The catalog's leader already remembered its recent choices, to fence a node that was cut off. It only compared them with the wrong version, the node's. Every choice is remembered and raises the version, even one that changes nothing, or a second pause would fence nothing. A new leader refuses all older versions, which costs each setting in flight one more read.

In `sim.TestHundredsOfSettingsAtOnceAllEnd`, 320 settings of different things end with no refusal, and 128 contrary settings of two things end too.

`conflict` promises that nothing changed, so a leader gives it only when no copy of the request has been applied or is queued. While the contrary setting is still on its way through the log, it gives no answer, and the node's repeat finds out.

HTTP must name the version too. An optional one would have left the reported case as it was. It is a string there, since versions pass 2⁵³ after a recovery.

The libraries of 0.5 name none, and must work during an upgrade. They get their node's version, without the timer.

## A cap's intent

The catalog records the intent. The leader of the bag's home has every shard log a bar, and reports whether all could. A refusal is recorded as the old cap under the intent's serial, so it ends the bars by the same route as an acceptance, and nothing lifts a bar any more.

- Having each leader bar its own shard would not do, since someone must still learn that all have.
- A later intent replaces an open one, whose caller then waits for the later one's outcome. Refusing the earlier caller would have two callers replace each other's intents for ever.
- A width that comes with a cap waits in the intent, so that a refusal changes nothing.
- No cap can be set at cluster version 5, since that would have kept the gateway's bars.

`models/cap_intent.pml` first had two choices, and its variant that takes an old verdict for the open intent passed. That fault needs three: an intent, a lift and another intent.

A recovery that takes the catalog back to before an intent can still leave its bars, and so can an interrupted cap of 0.5. The refusal of a claim names `--keep all`, which ends them.
