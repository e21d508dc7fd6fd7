# 3661. A watch does not reach a new leader while other shards stream

- **Found by.** The simulation's [budgets of round trips under faults](../requests/budgets-of-round-trips.md#under-faults), in which a watch of 600 tuples took up to 119 trips.
- **How it showed.** A node was killed while six shards got a tuple every few milliseconds. The watch went on with those, and had none of the tuples of the dead node's shards 3 s after they were stored. It was shown only in the simulation. The code is as in 0.6.
- **Cause.** A watch must greet a shard at its start, and after each change of leader. That call ended with its request, and each request was answered at once from the shards that had news. The refusal that showed the new leader was also dropped if it came between two requests.
- **Fix.** A page waits for the greetings of the shards that are not down, for up to 1.5 s. The refusal stays for its reader (`gateway/watch`).
- **Test.** `sim.TestAWatchReachesANewLeaderWhileOtherShardsStream`.
- **Cost.** A watch's first page comes after its slowest greeting, and up to a second later if a shard has only just died. After an election one page waits for a round trip or two.
