# Rates, "later" and timed pauses

## The problem

In a trial, 400 calls from 12 slots to a service that allows 20 a second got 1,325 refusals, and a `Retry-After` of 30 s parked 77 healthy jobs.

## Decisions

None of the rejected options was built. Those with a variant fail in `models/rate.pml`.

| Question | Chosen | Rejected |
|---|---|---|
| Who counts? | The leader of the bag's home, which gives out short-lived permits | A fixed share for each shard misses 95% as soon as jobs or workers are uneven. Logged permits cost an entry a tick, only to save the 0.1 s that an empty bucket loses at an election. |
| When is a job paid for? | When its claim is applied. Until then its pick holds the permit. | At the pick (`PAY_AT_PICK`). A stalled log then gathers picks, and commits them as one burst. |
| A permit runs out under a pick. | It stays spent, and the claim is paid for again. | Giving it back (`RETURN_ALL`) was the first design. The model showed that a window which ends with the stall then has those jobs twice. |
| How does a claim wait? | The search puts the bag aside, as if all its jobs were reserved. | Hiding it as a pause does regroups all waiters at each permit, hides the demand, and makes probes say "none". |
| Jobs ahead, and batches? | None are granted ahead, no stock is renewed, and a batch waits 0.1 s. | Permits at the worker would add a request to each start. |
| Who counts a job's "later"? | Its note, so the count outlasts leaders. The leader keeps the five highest of a bag for `status`. | A worker sees only its own share of them. |
| Who ends a pause? | The catalog's leader, by its calendar clock | Each shard by itself would disagree with `status` and with the gateways. |
| A timed pause meets another. | The later end wins, so pauses commute. | The last one wins. A job's pause would then end an operator's. |

## Limits

- Where a claim takes over 0.25 s, as between continents, each is paid for twice or more, so the rate is not reached.
- A debt that a replaced keeper was owed is forgotten. The model leaves that election out.
- An election costs a slow rate up to one job, since the new bucket starts empty.
