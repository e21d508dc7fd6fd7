# 3627. One starved node cost an eighth of a wave's states

**Found by** the tester of clients at the limits. No release had it.

**How it showed.** One node of three ran for a tenth of the time, and about 50 of 400 states were given up. Release 0.6 stored all.

**Cause.** A trace showed that the starved gateway took its own pauses for a queue at the shards. Its window fell to two states, each of which needed several pauses. The estimate then gave the others up ([3622](3622-stall-at-a-notice-drops-states.md)).

**Fix.** A piece's delay leaves out the gateway's own stalls, and the end of a short queue is never given up. See [the design](../speed/waves-of-saves.md#no-guess-gives-a-state-up).

**Test.** `gateway.TestTheNodesOwnStallsDoNotShrinkTheWindow`.

**Cost.** A gateway whose loop takes over 60 ms for a turn shrinks its window later. That wave takes 15 to 17 s, against 10 to 13 s in 0.6.
