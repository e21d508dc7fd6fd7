# 405. After an accepted loss, a gateway read a tuple that had been lost

**Found by** the fixer of [369](369-accepted-loss-forks-the-catalog.md), who looked for what else remembers the lost time.

**How it showed.** A parameter was written and read in the lost time, and another was written after the recovery. A gateway that had kept running still answered with the first.

**Cause.** It trusts its copy of a match while the bag's version is the same. The version counts inserts, so it came round again.

**Fix.** The term of the last `Renumber` ([404](404-accepted-loss-drops-later-finishes.md)) is added to every bag's version.

**Test.** `leader.TestABagsVersionDoesNotRepeatAfterAnAcceptedLoss`.

**Cost.** None.
