# 451. After two accepted losses, an absent node's catalog replaced the cluster's

- **Found by** the tester of the operator's tools.
- **How it showed.** A loss was accepted twice from the same snapshots, and a gateway heard only of the first. When it returned, in three clusters of six, a space made after the second vanished, and its tuples showed in another.
- **Cause.** A generation was the copy's count plus one, and 16 bits of chance. So the two had the same count, and also gave out the same space IDs.
- **Fix.** A generation is the calendar's period of 4 s, as a shard's term after a loss is the time. Space IDs start above a multiple of it (`catalog/rebuild.go`).
  The 31 bits leave only four to part simultaneous rebuilds, so those are the node's place among the members, and not chance. Two nodes of up to 16 then never collide.
- **Rejected.** Keeping the start time beside the generation, and outbidding an older one that ranks higher. Every comparison of versions would have needed it.
- **Test.** `cluster.TestTheLaterOfTwoRenewalsFromOneSnapshotPrevails` and `catalog.TestAGenerationFollowsItsCopyWhateverTheClockSays`. My first form of the former failed for its own reason: it restored a snapshot that the first round had written to.
- **Cost.** A clock that was ahead at the first loss, or is behind at the second, still lets the first win. Two rebuilds within the same 4 s get one generation if their nodes' places are equal modulo 16; before, any two did once in 65,536.
  That harms only if they start from different copies or see different nodes. Space IDs after a rebuild have about 47 bits.
