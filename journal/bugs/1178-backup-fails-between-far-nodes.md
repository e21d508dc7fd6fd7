# 1178. No backup can be made between far nodes

- **Found by.** A tester of the operator's tools.
- **How it showed.** At a round trip of 350 ms, outs worked and every backup failed.
- **Cause.** A freeze lasts one round trip, and its two limits were fixed at 300 and 400 ms.
- **Fix.** The leading node times the first step. If that took over 200 ms, it times two echoes, and adds the smallest excess to both limits. Higher fixed limits would let a dead caller hold up the clients of any cluster for longer.
- **Test.** `TestABackupWorksBetweenFarNodes`.
- **Cost.** Version 5. Beyond a round trip of half a second, clients pause for about that round trip, which each of their writes takes anyway. Beyond about a second, the 6 s for which a node stays prepared should run out. That was not tried.
