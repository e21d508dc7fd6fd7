# 439. A `top` of floats below 0.0 could answer with 0.0

**Found by** the fixer of bug 171, in a run of the fault check with small thresholds. It was new since 0.2.

**How it showed.** An open `top` of `?float>-2.0<0.0` met a tuple with 0.0. The library noticed that it was no match, and failed with a message about ints and floats.
It needs a `top` that asks some shards after others have answered: a large one, or any on more than 64 shards.

**Cause.** The gateway asks later shards only for the values that can still win, as a closed range. The ordinal just below that of 0.0 belongs to no float. It was written as -0.0, and read back as 0.0.

**Fix.** `Best.Narrow` steps past that ordinal.

**Test.** `tuple.TestANarrowedPatternMatchesJustWhatCanStillBeBest` tries each kind of bound on all the awkward floats.

**Cost.** None.
