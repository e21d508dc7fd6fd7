# 3166. The quotas of unused spaces, and the rates of unused bags, loaded the cluster

**Found by** a tester at the system's limits.

**How it showed.** With 1,000 rates of empty bags, three idle nodes used 0.59 cores instead of 0.07. With 1,000 quotas of empty spaces they used 1.1 to 1.3, and writes to another space with a quota logged 12 times the bytes.

**Cause.** Every shard's leader visited every rate and every allowance at each tick. It also books three sizes for every quota, four times a second and whenever one space needs room. Shard 0 logged the whole list if one size differed.

**Fix.** A tick visits only the rates that have asks, permits or loans, and passes over allowances with nothing under way. From cluster version 7, shard 0 logs only the sizes that have changed. The unused rates now cost nothing, and the log is as it is without the unused quotas.

**Tests.** `TestATickDoesNotVisitTheRatesOfUnusedBags`, `TestTheLogHasOnlyWhatABookingChanges`.

**What is left.** A booking and its answer still list every quota. So 1,000 unused ones take 0.3 to 0.4 cores, and the other space's writes took 2.8 times the processor time. The cost is spread evenly over measuring, encoding and adding up. The fix is to send only changes both ways, with one age for all the totals that have not changed. Leaving out a shard's empty spaces would not do, since its claims go by what the others hold. That changes the protocol, so `models/quota.pml` comes first. `bugs/reported/left/3166_unused_quotas_keep_nodes_busy.py` shows it.
