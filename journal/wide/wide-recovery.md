# Wide bags after a recovery

**Problem.** [`recover`](../cluster/recover.md) takes single shards back in time. A home may then have forgotten that its bag is wide, or one of its parts. A part may be open again although its home has struck it off.
Either way a shard holds tuples outside the span, and a search answers "none" beside them. That includes tuples on shards that lost nothing. `models/wide_span.pml` shows both (`NO_RESPAN`, `OWN_LOSS_ONLY`).

## What is built

1. Each paused node reports the wide bags that its replicas know, from their state and their unapplied entries. The new catalog lists them all, since every copy that is left may have missed a listing.
2. Every shard's leader logs `Respan` once for each generation of the catalog. A shard that lost writes has a new leader, which does so first, and holds its reads back until it is applied.
3. A home then widens its listed bags and lists every shard. One that was not in the span is ordered to drain, so it leaves again at once unless it holds something.
4. A part stores nothing new until it has an order from after the recovery.

| Choice | Why |
|---|---|
| Epochs go on from the generation's base, and not from a count of recoveries | The first design had a count. But a catalog that goes back forgets that too, and generations already follow the calendar for that reason. |
| Parts stop storing | The model recovers in one step. In the code a sound home follows only at its next tick, and a recovered part could have taken an `out` before then. |
| Reads wait for `Respan` | I had assumed that they wait for a new leader's first entry, as `Renumber` seemed to need. They do not. |
| The home does not ask all shards for their parts | That needs no reports, but a recovered home would then wait for every other shard. |

**Not covered.** A replica of which only a damaged checkpoint is left reports no bags. That matters only if it has a bag's last part, and the home and every copy of the catalog have lost the bag too.

A backup is one instant of all shards and the catalog, so a restore needs none of this. A restored cluster has generation zero, for which nothing is logged.
