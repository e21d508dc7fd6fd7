# 1016. Waiting finishes and capped bags fill memory

- **Found by.** The tester of overload and outages.
- **How it showed.** With 16,000 finishes that waited for a dead shard, a node of 192 MiB grew to 577 MiB in 91 s. With 250 bags that kept 100,000 tuples each, one of 256 MiB peaked at 615 MiB.
- **Cause.** A client that was sent to another node left withdrawn copies of its finishes, which the leader never answered. Every replica held 16 bytes for each kept tuple.
- **Fix.** A leader answers every withdrawn call that only waits for a delivery, and a gateway counts 1 KiB for each stalled finish. From version 5, a ranking keeps at most its 8,192 worst standings in memory, and the others in pages in the store. The two cases now peak at 113 and 160 MiB.
- **Test.** `TestWithdrawnCopiesOfAWaitingFinishAreFreed` and `TestALargeCapKeepsLittleInMemoryAndBehavesLikeTheModel`.
- **Cost.** A cap of over 8,192 may read and write its whole ranking again for each 4,096 tuples that it drops or that are taken. Those reads are made while applying, 64 KiB at a time. That was not timed. Each part of a capped bag still holds up to about 128 KiB, and a ranking that 0.4 saved stays in memory until its bag gets a tuple.
