# 7. With a very large `--log-size`, a restart drops confirmed entries

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** With the segments of `--log-size 9GiB`, the 16 durable entries past 4 GiB were gone after a restart, and no damage was reported.

**Cause.** A segment could grow to half of `--log-size`, and offsets in it have 32 bits. The first batch past 4 GiB looked like a torn write.

**Fix.** `wal.Open` and `consensus.Open` bound segments at the documented 32 MiB, and larger spares of earlier releases are deleted. The only other way to a
large segment, copying a replica's waiting entries forward, is bounded at 1 GiB. A segment that an earlier release wrote past 4 GiB is refused, and left as it is.

**Test.** `wal.TestSegmentsStayFarBelow4GiBWhateverIsAskedFor`. The refusal has none, since it needs such a file in memory.

**Cost.** With `--log-size` over 64 MiB, the log has more and smaller files, as it always had by default.
