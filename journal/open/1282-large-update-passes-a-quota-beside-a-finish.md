# 1282. A large update passes a quota beside a finish

- **Found by.** The tester of the fixes to quotas.
- **How it shows.** In a wide bag, a client's large `keep_max` with a small initial tuple races with a finish that creates its match. Of 200 updates of 500 kB, a quota of 100 kB admits 4 to 6. Release 0.4 admitted one, the code before the first fix of 1281 admitted 11, and that fix 45 to 97.
- **Fixed so far.** That fix compared only initial tuples. Now the operands of all clients' pending updates of the pattern count. See `TestALargeUpdateNeedsRoomBesideASmallFinish`.
- **Cause of the rest, by reading.** `updateGrowth` judges that an update without a match does not grow, and the match can be created before it is applied. `hasRoomToCreate` asks room only for the first creator of a round that found no match, while `runPending` runs all the pattern's updates at the home.
- **To try.** Have a client's update that was logged without room stay undecided if it would grow when applied, in an `Update`, a `Try` and a `Resolve` alike.
