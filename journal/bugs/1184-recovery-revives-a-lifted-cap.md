# 1184. A recovery revives a lifted cap

- **Found by.** A tester of the core.
- **How it showed.** Only the two lost nodes knew that a cap had been lifted. After the recovery it dropped 990 of 1,000 new results, and nothing had spoken of caps.
- **Cause.** The loss of a catalog's change was accepted, but this one goes on deleting.
- **Fix.** The new catalog takes any later cap that a remaining replica knows. If nobody knows, nothing tells a lifted cap from a wanted one, so `recover` lists every cap of a lost catalog by its bag. Lifting them all would instead fill the disks of those who rely on one.
- **Test.** `TestARecoveryListsTheCapsThatItMayRevive`, `TestARecoveryKeepsALiftThatOnlyAReplicaRemembers`.
