# 641. Updates of a wide bag stall on full processors

The second checker's `register` workload updates, takes and probes a few tuples of one wide bag, on 64 shards. With all three kinds of space on four cores, those requests break the bound of 5 s, mostly after an outage.
No other workload does, and no answer is wrong. With `-kinds wide` alone, the longest stall on the same cores was 1.8 s.

## The cause

I logged each [round](../wide/wide-updates.md). On those cores any hop takes about 0.3 s, and a round had five in a row: the home's watch, the parts' watches, their marks, the second pass and `Resolve`.
So a round took 1.2 to 1.9 s, with one pattern as with twenty. An update waited for the round under way, and then for its own. It needed another if the span had grown meanwhile, or if its match was taken before `Resolve`.
A finish also waits for the updates of earlier finishes from its shard. A probe waited for a round that might create its match, and started again whenever any span of that home changed.

| Change | Longest stall with a majority |
|---|--:|
| None | 8.6 s, also with no fault |
| Only a shard that joins voids a round's "none", and only probes that could see a creation wait for it | 10.6 s and 8.2 s in two runs |
| An update that came during a round runs on what that round has created, and a round logs no marks on its first try | 5.9 s, and at least 5.7 s in a second run |

These are single runs on a shared machine. The last two changes were measured only together. Before them, up to 8 patterns of a round already had their match at the home, and after them at most 2.

**A wrong guess.** I took the finishes that ended together for a sender with one delivery in flight. It has 64.

## Shorter rounds

`-strict -short` now passes on four cores. The case, with its three outages, still fails in some runs. Each row adds to the one above it, and has every run's longest stall. Those in bold failed.

| Change | `-strict -short`, s | The case, s |
|---|--:|--:|
| The home's watch is set beside the parts', and probes wait only from a round's second pass on | **6.37** | **5.77** |
| Each pattern has its own rounds, and a probe starts again only if a shard has joined its span | 4.12, 2.95 | 4.96, 3.50 |
| A long queue starts its rounds many at a time. This is the product. | 3.36 | **5.16** |
| An owner's new parts wait for the rounds under way, and later rounds ask every shard ([the patch](641-widening-waits-for-rounds.patch)) | Not run | **7.47**, **5.82**, 4.65 |

The changes of one row were measured only together, and the machine's other load varied. The second row also passed 35 s without a fault, at 1.87 s. The checker's queues are too short for the third row's change to act, so it shows the noise.

In the run of 5.16 s, 40 finishes ended together, and I guessed that a widening had voided their rounds. The last change prevents that. It showed no gain, so it was not kept.

**What is left is the cost of a hop.** In the failed runs, a plain `out` took up to a second, and the first came through up to 2 s after the outage. An `inp` that loses its match to another needs about eight hops, and so does a finish whose match is taken.
Open takes in the plain space were nearly as slow. One node's profile had about a fifth of its time in watches, reservations and their withdrawals, and no single large item.

## What is left to try

- Send all of a node's watches for one pattern as one call, and decode that pattern once. Each of its leaders now builds a group of waiters for itself, which took 8% of that profile.
- Start an `inp`'s probe beside its reservations, and a round beside the entry that makes its update pending. Each saves a hop.
- Answer a delivery for each message, so that a finish need not wait for the updates of earlier ones.

## Since probes log fewer marks

After [1201](../bugs/1201-new-leader-makes-probes-log-everywhere.md), the case passed once, when the virtual machine had all its time. With 10 to 20% stolen, its command had 484 stalls of up to 14.8 s, in plain and keyed spaces too. A third run was cut short. So the bug stays open.

The failed run also reported 62 tuples of `trip` as lost. That workload stops collecting after 40 s, and in each of those rounds its last `inp` had still returned tuples. So the record shows no loss. [An experiment](../checks/checks-of-changed-tests.md#the-62-tuples-of-trip) repeated such a report, and found every tuple.

## After 1300 to 1307

The case failed its one run with three stalls of 5.2 to 5.4 s: a drop after an outage, and an `inp` and a finish of the wide bag. The stolen time fell from about 30% to 1% around then.
Those fixes do little for this bug, since the probes of wide bags do not keep their watches, and nothing on the list above was tried.
That run also broke `no-failed-request` twice: an `out` got `outcome_unknown` while its space was being dropped. That was not looked into.

The case has not been run since the fixes of 1610 to 1612.

## In 0.7

**The case still fails.** These are all its runs, on four cores of a full machine. None had a wrong answer.

| Build | Stalls over 5 s | The longest, s |
|---|--:|--:|
| d5179633, with a compiler on its cores for the first outage | 894 | 25.4 |
| 0af5df2a, which has [the trails](../requests/trails.md), beside a simulation | Not counted | At least 5.1 |
| About that, with tracing; and with a profile too | 75; 137 | 10.2; 11.0 |
| 7af6bf8c | 15 | 8.7 |
| 07d46004, which has [3663](../bugs/3663-probes-queue-for-the-turns-of-crowds.md) | 709 | 14.1 |
| The same with its fix | 30 | 7.5 |

The traces show no step that is wasted. For ten seconds and more after an outage, a hop takes 0.5 to 2 s, and a plain `out` up to 4.9 s. A named `inp` whose reservation of 0.5 s runs out during those hops misses, and begins again. Half of the stalls at 7af6bf8c were finishes with an update of the wide bag.

The profile has no peak. Of four million calls, 2.35 million were watches and 0.3 million their confirmations, so most probes find a match and are repeated. Finding a pattern's group took 7% of the nodes' time, the ticks of stock tables 5% and those of pools 3%. The record also showed [3662](../bugs/3662-short-tries-of-a-wide-update-never-end.md), which is fixed.

Further things to try: let a reservation last by the measure of the hops, and have a take's repeated probe ask only the shard of the reserved match.
