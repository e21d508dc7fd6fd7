# One policy, three gates, and allowances

This replaces the routes in [pausing](pausing.md), [best-n](best-n.md) and [quotas](quotas.md). What a pause, a cap and a space's size are has not changed.

## The problem

Pauses were logged on every shard, caps went from a bag's home to its parts, and quotas came from each node's own catalog. A logged pause doubled as the sign that a leader's catalog might lack a quota (bug 1592). A list by hand said which commands had to wait for settings. Rates, timed pauses and required tags would each have had to pick a route.

## The record

| Question | Choice | Why not the other |
|---|---|---|
| One record for a space, or one for each setting? | One for a space, as a map | Separate records need a version each, and tombstones. The price is that each change logs all of a space's caps on every shard, which is about 0.5 MB at the limit of 1,024 bags with the longest signatures. |
| Caps on every shard, or only on the home? | Every shard | A policy that differs by shard is two routes again. Bars now end everywhere too. The price is that lifting a cap is confirmed only once all shards are up. |
| Do orders still carry a cap? | Yes | A bag that sums enter inherits a cap that the catalog never hears of, and 0.5 needs it. |
| What does version 5 log? | `Pause` and `SetCap`, as before | A leader builds the same policy in memory, and logs it whole at version 6. So one file of 29 lines is all that the upgrade needs. |

The decoder reuses its commands, so the machine's first copy of a policy shared lists with the next one decoded. `TestNoKindOfCommandKeepsAFieldOfTheOneBefore` caught that before any other test did.

A `JobRule` has only a pattern so far, and every rule pauses. A rate or a tag is a further field. `FollowJobRules` and `PauseOf` must then look at it. A rate can hide and show its bags through `regroupClaims`, as a pause does.

## The allowance

The plan was that a shard asks once when its allowance is gone, and refuses by that answer. It was to save about 700 lines. `models/quota.pml` was written first, and showed which parts cannot go.

| Simpler design | Variant | What goes wrong |
|---|---|---|
| Refuse by the first answer | `HASTY` | The answer has the other shards' last bookings. A space that was just drained refuses a write, with no small margin. The fault check forbids that. |
| The sender stops paying for moved tuples when they arrive | `UNBOOKED`, `AT_ONCE` | The space passes its quota, as in bug 1235. |
| Count them on both sides for a while, and refuse by that | `TWICE` | A move is refused at half the quota. |

These were only reasoned through:

- Refusing when shard 0 does not answer in time would make an election fail writes to an empty space.
- A home could get the room for a wide bag's update before it becomes pending. That needs new fields in `Pending` and `Trial`, and so the old way beside it for the whole upgrade.
- One number for all that a shard's deferred updates want loses when each first asked, so a drained space could refuse one.

So a write asks once, and that ask lasts until it is granted or refused by sizes that are newer than it. The margin stays at 1/64 of the quota. `Booking` is unchanged, so leaders of both releases share one ledger.

| Before | Now |
|---|---|
| A `Try` or a round waited two ticks for room. Then it left a stand-in call, or a copy of the update that held room, each with rules of its own. | Neither ever waits. Both leave the same kind of ask, under the hash of the update. `rounds` knows nothing of room but that an update was requeued. |
| Deferred updates rested for 100 ms, and a logged `PutOff` let newcomers pass them. | They rest only until another update comes, for 20 ms at first. No leader logs `PutOff`. A finish may now wait for one pass over the queue, as it would if those updates had room. |
| A sender freed moved tuples' room when the receiver said so, or else after 1.25 s. | The timer is gone. A receiver that keeps growing answers after its next booking. One of 0.5 is asked until it says so. |

**No lines were saved.** The files that went had about 1,380 lines, and those that came have about 1,630, with their packages' wiring and the policy's record. The guess of 700 assumed that refusing early was harmless. What was gained is that an allowance has one small interface, and that the shared paths go by the table.

Small saves still go by the sizes that were last heard, since the endings that they ride on cannot wait.

## Checks

`TestEveryCommandMeetsEveryGate` crosses 23 uses of commands with six policies, and a second test fails for a logged kind that nobody has classed. No scripted test of quotas and no simulation had to change. Reading the gate found [bug 2420](../bugs/2420-a-move-passes-a-quota-on-all-shards-at-once.md), and reading the route [bug 2421](../bugs/2421-a-late-pause-comes-back.md).

## Left

- A sender that is replaced after its tuples have arrived, and before their receiver has booked them, forgets them, as in 0.5. The model leaves that election out.
- A leader's node must still have heard of a space before it admits that space's writes, unless the shard has logged its policy.
- The simulation has no nodes of 0.5, so only `verify/upgrade` mixes the releases.
