# 440. A power cut as the version rose from 1 left two nodes deaf to each other

**Who found it.** The tester of the operator's tools, in seed 174 of `sim.TestAnUpgradeUnderFaults`. It was not repeated on real processes, since the window is milliseconds wide.

**How it showed.** All nodes lost power just after the rise, and one machine never came back. The other two ran and were vouched for, but never made contact, so no shard had a leader.

**Cause.** From version 2 on, a message has a stamp that names its sender's start, and the receiver keeps that start in its log. The catalog's copy, which holds the version, is saved a little later.
A node that lost power in between came back at version 1, but knew its peer's start. So it refused the peer's unstamped messages as those of an earlier start. Its refusal had no stamp either,
so neither node learnt that stamps were in use. Any node that knew of the rise would have ended this. Release 0.2 has the same code.

**Fix.** Starts are learnt only once stamps are in use. So a node that knows a sender's start now stamps its messages, and its refusal makes the peer do so too (`cluster/stamp.go`). It accepts nothing that it refused before.

**Test.** `cluster.TestNodesThatLosePowerAsTheVersionRisesHearEachOtherAgain` cuts the power at 20 moments after the rise. Most of them fail without the fix.

**Cost.** None.
