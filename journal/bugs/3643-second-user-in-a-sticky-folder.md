# 3643. A second user's drain never ends in a sticky folder

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** It exited with 4 at each run, and then the first user's drain did too. No row was lost.

**Cause.** The drain renamed its final state over the other user's `.FILE.drained`. A folder's `.last-SPACE` had the same fault.

**Fix.** A user who may not replace that file keeps one of their own, and drains read all of them. Writing in place would not be atomic, and would depend on the first user's umask.

**Test.** `exporter.TestUsersTakeTurnsInAStickyFolder`, which needs root.
