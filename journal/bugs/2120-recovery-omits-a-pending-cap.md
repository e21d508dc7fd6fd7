# 2120. `recover` does not list a cap that is still an intent

- **Found by.** `cluster.TestARecoveryListsTheCapsThatItMayRevive`, once caps began as intents. No release had it.
- **How it showed.** The list of caps that a lost catalog may revive left out an open intent, which leaders would then complete.
- **Fix.** The list has open intents too, and a later lift that only a replica remembers overrules one.
- **Test.** That test and `cluster.TestARecoveryKeepsALiftThatOnlyAReplicaRemembers`, each with a decided cap and an open intent.
