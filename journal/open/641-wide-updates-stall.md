# 641. Updates of a wide bag stall on full processors

The second checker's `register` workload updates, takes and probes a few tuples of one wide bag, on 64 shards. With all three kinds of space on four cores, those requests break the bound of 5 s, mostly after an outage.
No other workload does, and no answer is wrong. With `-kinds wide` alone, the longest stall on the same cores was 1.8 s.

## The cause

I logged each [round](../wide-updates.md). On those cores any hop takes about 0.3 s, and a round has five in a row: the home's watch, the parts' watches, their marks, the second pass and `Resolve`.
So a round took 1.2 to 1.9 s, with one pattern as with twenty. An update waits for the round under way, and then for its own. It needs another if the span has grown meanwhile, or if its match was taken before `Resolve`.
A finish also waits for the updates of earlier finishes from its shard. A probe waits for a round that may create its match, and starts again whenever any span of that home changes.

| Change | Longest stall with a majority |
|---|--:|
| None | 8.6 s, also with no fault |
| Only a shard that joins voids a round's "none", and only probes that could see a creation wait for it | 10.6 s and 8.2 s in two runs |
| An update that came during a round runs on what that round has created, and a round logs no marks on its first try | 5.9 s, and at least 5.7 s in a second run |

These are single runs on a shared machine. The last two changes were measured only together. Before them, up to 8 patterns of a round already had their match at the home, and after them at most 2.

**A wrong guess.** I took the finishes that ended together for a sender with one delivery in flight. It has 64.

## What is left to try

- A gateway's probe should start again only if its own bag's span has grown, as a round does. The answer would have to carry `GrewAt`, and `models/wide_span.pml` must check it. The slowest requests are now such probes.
- Set the home's watch beside the parts' first pass, which saves a hop.
- Let patterns that do not conflict have rounds of their own, so that an update need not wait for the one under way.
