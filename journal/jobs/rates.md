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

## While the home is down (3145)

At first only the home gave out permits, so a wide bag with a rate stood still without it. No shard can tell a dead home from one that is cut off and still grants. Whatever lets the others go on must therefore be kept from a home that cannot reach them. Only the last design was built.

| Design | Verdict |
|---|---|
| A part asks another shard once the home seems stuck. | The rate doubles in a partition. |
| The keeper holds a lease from most shards, or from the catalog. | The bag would then wait for those, even with its home up. |
| Each shard uses a share of its own while the home is silent. | At a low rate they all start a job at once, and uneven jobs leave shares unused. |
| Each shard lends its share to one keeper at a time: the home, or the first shard after it that answers. | Chosen. There is one bucket on each side of a partition, and otherwise one in all. `models/rate_shares.pml` checks the loans. |

A dead shard's share goes unused, also while the home is up. A new leader lends its share only after 1.5 s, since it cannot know its predecessor's promise. A bag that is in use costs each shard a call and a read barrier every 0.4 s.

## Figures

Fewest and most starts in any 10 s, from `TestARateBoundsTheStartsOfEveryKindOfLoop`. The nodes, the workers and other tests shared three cores of an overloaded machine.

| Loop, on a narrow and a wide bag | 20/s | 1,000/s |
|---|--:|--:|
| 32 slots, supplied by the loop's pipeline | 185 to 205, with the batches | 1,829 to 3,453 |
| 32 slots, each claiming for itself, which was kept | 197 to 202 | 4,374 to 7,659 |
| Two slots with batches | 185 to 205, with the first row | 9,240 to 10,227 |

**Single jobs were held back by their slots, and not by the rate.** Nothing is granted ahead, so a slot waits for a finish and a claim between two jobs. 32 slots reach 950/s only if a job and that wait take under 34 ms. So nothing was changed. These are single later runs at 1,000/s, with the narrow and the wide bag side by side on two cores. The host stole about a fifth.

| Slots, with jobs of 5 ms | Fewest starts in 10 s, in the two bags |
|---|--:|
| 32, while the machine was calm | 9,953; 9,890 |
| 32, beside other tests on other cores | 9,136; 6,992 |
| 32, with eight busy loops on the same two cores too | 6,803; 4,881 |
| 256, with those loops | 9,937; 9,282 |

## A pause that did not end (2700)

In seed 32 of `sim.TestRatesAndTags`, a pause of 0.3 s was still in force at the end. The asking node set its end by its own calendar, which the simulation had put far ahead. The catalog now keeps the length too, and its leader also ends a pause once it has seen it for that long on its monotonic clock. Timing only by the length was rejected, since every election would then start a long pause again.

## Planted bugs

The seeds of `TestRatesAndTags` miss `each-shard-has-the-whole-rate`, perhaps since their wide bag has jobs only on its home. [A script of its own now catches it](../checks/planted-bugs-of-0.6.md), without faults. The fault check catches `claim-keeps-its-permit` and `any-tag-gets-a-job`, and the other two are caught too.

## Limits

- Where a claim takes over 0.25 s, as between continents, each is paid for twice or more, so the rate is not reached.
- A debt that a replaced keeper was owed is forgotten. The model leaves that election out.
- An election costs a slow rate up to one job, since the new bucket starts empty.
