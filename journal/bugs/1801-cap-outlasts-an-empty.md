# 1801. A cap outlasts `space empty`, and discards results without a word

- **Found by.** A trial of release 0.5.
- **How it showed.** A bag had a cap of 20, and its space was emptied. The next campaign's export had 20 of 100 results, and no command mentioned the cap.
- **Cause.** The catalog passed caps on to the emptied space along with widths, and dropped tuples were counted only among all removals.
- **Fix.** From cluster version 6 on, an emptied space has no caps. Each shard counts what caps discard, and `status`, `export` and `/v1/bags` report the sum. A bag with such a count is always among a shard's reported rows.
- **Test.** `sim.TestACapCountsWhatItDiscardsUntilItsSpaceIsEmptied`, `cli.TestACapSaysWhatItHasDiscardedAndEndsWithItsSpace`.
