# 1007. Column blocks and checked writes are charged too little

- **Found by.** The testers of columns, and of HTTP and access.
- **How it showed.** Beside loads of columns and one blocked `rd`, a light user waited 3 to 7 s. 16,000 checks of writes on 1,024 shards took a node of 512 MiB to 2 GiB.
- **Cause.** Windows, entries and slices of applying all went by encoded bytes, of which 250,000 tuples may have 6 KB. A check asked every shard at once, without a turn.
- **Fix.** Windows and classes count an out's or a finish's blocks as their rows, and so does an entry of outs. A slice of applying counts the tuples that its entries brought. A check takes a search's turn, and drops its frame meanwhile. The light user now waits 0.26 s, and the node peaks at 220 MiB.
- **Test.** `TestColumnsCostAsMuchAsTheirRows`, `TestEntriesOfColumnsAreWeighedByTheirTuples` and `TestChecksOfWritesTakeTurnsAtAskingEveryShard`.
- **Cost.** A gateway has at most 8 MiB of columns, counted as rows, on their way to one node.
- **Not built.** One table of weights for all kinds of request. A leader does not open finishes and deliveries to size their entries, so one entry may still hold 64 KiB of their blocks.
