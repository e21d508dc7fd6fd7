# 1282. A large update passes a quota beside a finish

- **Found by.** The tester of the fixes to quotas.
- **How it shows.** In a wide bag, a client's large `keep_max` with a small initial tuple races with a finish that creates its match. Of 200 updates of 500 kB, a quota of 100 kB admits 4 to 6. Release 0.4 admitted one, the code before the first fix of 1281 admitted 11, and that fix 45 to 97.
- **Cause.** The leader judged whether an update grows by the applied state, and the entries before it could create or shrink its match. A round asked room only for its first creator, and then ran all the pattern's updates.
- **Fix.** From version 5 on, the decision of an `Update`, a `Try` or a `Resolve` under a quota says how much room it has, and the replicas hold clients' updates to that. One that lacks room stays undecided, and asks for it.
- **Failed attempts.** Comparing a finish's initial tuple with the clients', and then with their operands too. Both were guesses made before the entry was applied, and are deleted.
- **Tests.** `leader.TestAnUpdateNeedsRoomForAMatchThatComesAfterItIsLogged` and `sim.TestUpdatesBesideFinishesDoNotPassAQuota`.
- **Cost.** Under a quota, replicas look up a client's update twice. A finish's updates are not checked.
