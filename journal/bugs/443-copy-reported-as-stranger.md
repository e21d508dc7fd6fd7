# 443. `status` called a copy of a member a node of another cluster, for 30 s after it had gone

**Who found it.** The author of the stricter checks, in seed 13 of `sim.TestAnUpgradeUnderFaults`.

**How it showed.** A copy of a node's folder ran during an upgrade, and was destroyed. For the next 30 s, `status` said that the original "hears from" it, that it "is not of this cluster", and that its `--join` should be checked. The cluster served all along.

**Cause.** Below version 3, a copy finds out whether its original runs by sending it a message under a made-up cluster ID, since earlier releases answer only that (`provokeOriginal`).
An original of this release took that ID at its word too, and remembered a stranger.

**Fix.** The original recognises the message, by its own node ID and the empty body. It answers as before, and notes no stranger. An original that runs 0.1 or 0.2 still reports a stranger, until it is restarted.

**Test.** `cluster.TestACopyThatLooksForAnOldOriginalIsNoStranger`.

**Cost.** None.
