# 1012. One full disk refuses a wide bag's outs, and groups never spread

- **Found by.** A reading of the journal, and a record of requests under faults.
- **How it showed.** 199 of 200 outs were refused while half the shards had room. All 240,000 members of 40 groups lay on one shard.
- **Cause.** A miss goes to the home, and only a success had a hint. An out of groups never looked for a wide bag.
- **Fix.** A refusal has a hint too, which passes over the shards that have turned an out away within a minute. If that shard may have room, the libraries send the tuples there as a new request, up to eight times. An unnamed out of groups follows hints of its own, and the attempt's shard keeps the members and posts the last job, as a finish does. The attempts are those of `wide_take.pml`.
- **Not chosen.** Trying all shards in a fixed order needs no client, but costs a full cluster a commit on every shard for each refusal. Posting members to a part serves named groups too, but a part that has closed could only pass them on after the out was confirmed.
- **Left.** Outs with a request ID are [1350](1350-named-outs-of-wide-bags.md).
- **Test.** `TestARefusedOutIsSentToAShardWithRoom`, `TestAnOutPassesOverFullShardsAsNewRequests`, `test_an_out_passes_over_eight_full_shards_as_new_requests`, `TestGroupsSpreadOverAWideBag`, and the groups of the simulation.
