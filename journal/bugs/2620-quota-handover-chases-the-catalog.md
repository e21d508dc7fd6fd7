# 2620. Writes near a quota wait for as long as the catalog keeps changing

- **Found by.** The fault check, in which five writes to a nearly full space waited up to 12 s, and ended with a drain. The cause was found by reading.
- **Cause.** A shard pays for the tuples that it has sent until their receiver has booked them. Each time that it asked, it named its latest version of the catalog. The receiver books for a version a little later, so it always said that it was behind. Meanwhile those tuples counted twice, and a write could be neither granted nor refused.
- **Fix.** The sender repeats the same question, about the same bytes and version, until the answer is yes.
- **Test.** `leader.TestGroupsThatFillAQuotaAreDecidedWhileTheCatalogKeepsChanging`.
