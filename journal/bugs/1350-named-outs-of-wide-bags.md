# 1350. Named groups never spread over a wide bag, and a full home refuses named outs

- **Found by.** The fixer of [1012](1012-wide-outs-on-a-full-disk.md), which left it.
- **How it showed.** All 240,000 members of 40 groups with request IDs lay on one shard. A named out that missed one full part was refused by a full home, although other shards had room.
- **Cause.** A name's attempts are entered on the shard that has its attempt 0, which for a group is that of its last job. Only the home of a wide bag compared the two. And the attempt after a miss was fixed as the home's, so nothing could send it elsewhere.
- **Fix.** From version 5, a named out enters its attempts with `Redirect`. That also puts a bar into the name's own record, which every attempt reads, so no shard needs to know of a wide bag. While the home is full, a gateway enters one more attempt after a miss. A refusal then says `elsewhere`, and the libraries repeat the out up to eight times. A barred attempt is answered with `Wide`, so a late copy from a node of version 4 stores nothing. `models/wide_redirect.pml` checks this in 7,042 states.
- **Not chosen.** Having every shard compare both records adds a lookup to each named out of a narrow bag, and changes what open takes are told.
- **Cost.** A named out that spreads leaves two small records on its home, and not one. An out of under 4 KiB still goes to the home, and is refused while that is full. Its records would use up the reserve about as fast as its tuples.
- **Test.** `TestNamedGroupsSpreadOverAWideBagAndAreStoredOnce`, `TestANamedOutPassesOverAFullHomeAndIsStoredOnce`, `TestARedirectBarsItsHomeFromTheAttemptsUpToItsOwn`, and the simulation with small thresholds, in which every named out may spread.
