# 1235. Moves pass a quota while their target is cut off from shard 0

- **Found by.** A reading of the fixes to quotas.
- **How it showed.** Just after one link was cut, moves put 8 MB into a space with a quota of 1 MiB.
- **Cause.** Only the target booked what it received, and its bookings were lost until another node relayed them.
- **Fix.** The source books each batch until the target has had time to, as it does for the members of a group.
- **Test.** `sim.TestMovesDoNotPassAQuotaBesideACutLink`.
- **Cost.** A batch counts twice for about a second, so a move that nearly fills a quota pauses a few times.
