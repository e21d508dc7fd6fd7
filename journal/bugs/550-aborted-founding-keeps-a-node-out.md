# 550. A disk from an aborted founding never rejoins

- **Found by** a fresh seed of the simulation.
- **How it shows.** A founder crashes between saving its first catalog and its identity, and then founds again. Later its disk goes back to that moment. It sets its data aside, and then it and the cluster ignore each other for good.
- **Cause.** Before setting data aside, a node remembers its cluster from the saved catalog. That one was of the founding that never happened.
- **Fix.** It does so only if it had joined, or has lost its identity.
- **Test.** `cluster.TestADiskFromAnAbortedFoundingRejoinsTheRealCluster`.
