# 3166. The quotas of unused spaces, and the rates of unused bags, loaded the cluster

**Found by** a tester at the system's limits.

**How it showed.** With 1,000 rates of empty bags, three idle nodes used 0.59 cores instead of 0.07. With 1,000 quotas of empty spaces they used 1.1 to 1.3, and writes to another space with a quota logged 12 times the bytes.

**Cause.** Every shard's leader visited every rate and every allowance at each tick. It also books three sizes for every quota, four times a second and whenever one space needs room. Shard 0 logged the whole list if one size differed.

**Fix.** A tick visits only the rates that have asks, permits or loans, and passes over allowances with nothing under way. From cluster version 7, shard 0 logs only the sizes that have changed. The unused rates now cost nothing, and the log is as it is without the unused quotas.

**Tests.** `TestATickDoesNotVisitTheRatesOfUnusedBags`, `TestTheLogHasOnlyWhatABookingChanges`.

**The rest.** A booking and its answer still listed every quota, so 1,000 unused ones took 0.3 to 0.4 cores. From version 7 a shard sends a `Rebooking`, with only the allowances that are in use or whose sizes have changed. Its answer has those, the totals that have changed since the last answer, and one age for all the others. It confirms every size just as a whole booking does, so a quota is as exact as before. A write that waits is always listed, and so gets its own age. A keeper takes a `Rebooking` only right after its own answer, and otherwise asks for a whole booking. `models/rebooking.pml` checks that both sides then know what whole messages would tell them. Leaving out a shard's empty spaces would not have done, since its claims go by what the others hold.

The machine has no one place at which a size changes. So after any entry, a booking compares the sizes of the spaces that the shard holds something of, and four times a second those of all. An idle shard compares none.

`TestUnusedQuotasCostNothingAndStayExact` shows it. The cost is one more round trip after shard 0 changes its leader.
