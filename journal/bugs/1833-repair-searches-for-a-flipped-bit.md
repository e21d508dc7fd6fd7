# 1833. A node hangs while it repairs a damaged store

- **Found by.** The default fault check, in `damaged-stores`. A node with three flipped bits in one table logged "copying its sound shards to a new one", and then nothing for 82 s.
- **Cause.** When a block fails its checksum, Pebble 2.1.7 looks for a flipped bit to mention in the error (`sstable/block.ValidateChecksum`). It flips each bit of the first 40 KiB in turn, and checksums the whole block each time. It remembers no failure. A table's filter is one block, which a salvage reads once for each shard.
- **How I knew.** The run's files were gone, so this is a reproduction of the symptom, not a trace of that node. I flipped one bit of a filter of 97 KiB in a store that the short form had left. Its salvage took 25.5 s for 16 shards, which makes about 100 s for 64.
- **Fix.** The store checks each block of 8 KiB or more as Pebble reads it, and fails the read itself. The same salvage takes 43 ms. That also covers the read or compaction that first meets the damage. It costs a second CRC of those blocks.
- **Wrong guesses.** A write stall in the new store, whose compactions are off: the threshold is out of reach. Something left over from the node's restart within its process: the hang needs none.
- **Not chosen.** Remembering the first failure would leave one search of 13 s for each MiB of a block.
- **Test.** `store.TestALargeDamagedBlockNeverReachesPebble`, which fails after 68 s without the fix.
