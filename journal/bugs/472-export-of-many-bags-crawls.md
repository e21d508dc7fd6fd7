# 472. An export of many number columns, some of them whole, wrote nothing for minutes

- **Found by** the tester of the suspicions that had no case. Release 0.2 has it too.
- **How it showed.** 20,000 results of 20 numbers lay in 3,663 bags, as awk's whole numbers are ints. Their export had not begun after 170 s.
- **Cause.** `FindBags` sent five open probes for each prefix of types at each field, about 100,000 in all, and most needed a "none" from every shard.
- **Fix.** Beyond 32 prefixes, one open scan finds the bags (`exporter/bags.go`). That export now takes 2 s.
- **Test.** `exporter.TestAnExportFindsThousandsOfBagsAndTheirStrays`.
- **Cost.** Such an export reads its tuples twice.
