# 3662. Short tries of a named update of a wide bag never end

- **Found by.** The developer who traced [641](../open/641-wide-updates-stall.md). In the second checker's record, one such update needed 42 s of tries on one node after another.
- **How it showed.** In the simulation, one long try took 3.2 to 3.6 s, and tries of 1.5 s had no answer after 7.6 s, with all eight seeds.
- **Cause.** An update that misses the home is pending until a round has asked the parts. Each try's time-out cancelled it, and the next began a new round.
- **Fix.** A named update that may create its tuple waits for no match, so it runs on past its time-out, as a named `inp` does (`kernel/runon.go`).
- **Test.** `sim.TestShortTriesOfANamedRequestEndSoonAfterOneLongTryWould`, with its case of an update.
- **Cost.** Such a try may end with `outcome_unknown` where it had `timeout`.
- **Not changed.** An update without an initial tuple may be waiting for a match, so its time-out still ends it.
