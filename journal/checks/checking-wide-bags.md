# Checking wide bags

**Problem.** The models check each rule of [wide bags](../wide/wide-bags.md) by itself, on three shards with no Raft. Most of our bugs sat where two features meet.
So someone who wrote none of that code made spans change under every existing workload, and then asked whether those checks could fail at all.

| Check | What it adds |
|---|---|
| `sim.TestWideBags` | An owner who keeps changing widths, five workloads of its own, and the span's invariant after each entry |
| `SHARDLINE_TEST_RESTLESS_SPANS` | The same owner and invariant in every other simulation, upgrades and recoveries included, and a policy that acts on a few tuples |
| `faultcheck --wide` | That owner and policy on real processes |
| The second checker's wide spaces | The keyed kind's rules, and proof that several parts held tuples |

The invariant has two halves. A shard other than the home holds tuples only in a part that has not closed, and the home lists every such part. It looks at whichever replica applies an entry first.

## The first version could not see much

It passed 600 seeds at once. I then planted 31 broken variants, from the models and the gateway's own list, and 12 seeds caught only 12 of them.

| Why it missed | What helped |
|---|---|
| A bag becomes wide only once, so a run had about 25 such moments, and few requests met them | A new bag in each round, with lost replies and names that are sent twice (`meetWidening`) |
| A drain seldom met a bag whose only tuple was claimed, delayed, parked, moved or undone | A round that orders the drain at just that moment (`outlastDraining`) |
| One owner spread its changes over 25 bags | Runs with one or two workloads |
| A leader seldom died between a part's update and its answer | A round of nothing but failovers |
| Nobody read a finish's update straight after it | The circling job counts its turns |

The simulation now catches 20 of the 31, and `planted/bugs_spans.go` names it for 15. The other 11 need one exact order of events, or change no answer that it checks.
Nine of those fail a scripted test. Of the last two, the updates' author added a test for one, and the other guards only against a restart of a leader's stream to itself.

## What was found

| How it showed | Cause | Outcome |
|---|---|---|
| Seed 7120: a probe of a wide bag got `overloaded` beside a flood | Only narrow bags had the exemption for brief requests | Fixed. It goes by the pattern now. |
| The second checker, on four busy cores and 64 shards: updates and probes of one wide bag took up to 8.6 s, and 0.2 s on idle cores | A round has about six hops in a row. Any change of a span at that home voided its "none", and it held back every probe of its bag. | Narrowed, and open as [641](../open/641-wide-updates-stall.md). The short form of the checker fails on four cores. |
| Three of 60 recoveries lost a result whose home was not listed | The result lay beside its job, on a shard that was listed | The test was wrong for wide bags, and now knows where a result may lie. |

No run lost or doubled a tuple, or gave a wrong answer.

The three kinds of space have not been run together on the nine cores that they need.

## What is not checked

- In a run with changing spans, the fault check and the checker check no order within a shard of a wide bag, and no count of one beside takes. The simulation checks order only in bags that stay `ordered`.
- The libraries of release 0.3 ran their own fault check against nodes with the restless policy, and passed. But no owner changed widths there, and the two bags that I looked at had one and two shards.
- The simulation takes no backups. The second checker restores those of wide bags.
- Nothing here ran on a large cluster.
