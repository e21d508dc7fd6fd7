# 169. One update in a bag of large tuples stopped every replica

- **Found by** the tester of a shard's state.
- **How it showed.** Ten `set`s in a bag of 6,000 tuples of 200 KB held other requests for up to 15 s, and caused 100 to 1,097 elections.
- **Cause.** The leader searched first only in bags of over 32,768 tuples. In smaller ones every replica searched while it applied the entry, with no budget and reading the disk on the loop.
  The store also took every search of under 8,192 tuples for a short one, and so built no index. A take whose pick had been updated searched on at apply in the same way.
- **Fix.** The leader searches first unless the whole bag is in its memory, in at most 256 blocks and 4 MiB. That covers a finish's updates too. Large tuples count for more in what is a short search.
  From version 3 on, a take whose pick has gone is left to the leader if over 32,768 tuples or about 32 MiB lie ahead. That goes by the logged size of the pick, so that replicas agree.
- **Test.** `TestReplicasDoNotSearchFewLargeTuplesAtApply` in `leader` counts the loop's reads. In the case, the longest small request now takes 0.02 s.
- **Cost.** An update with a later value looks at up to 256 blocks' sizes. The first updates in that bag took about a second each, and later ones 0.01 s.
