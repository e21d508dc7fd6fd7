# 87. Long first fields take a node far past `--memory`, also after they are taken

**Found by** the reviewer of storage, and a tester who followed the others' leads.

**How it showed.** 457 tuples with first fields of 1 MB took a node of 256 MiB to 746 MiB. After 5,700 with first fields of 100 KB had been written and taken, an empty node held 674 MiB.

**Cause.** The first field is part of a bag's key. Pebble keeps each table's first and last keys in memory, outside its cache. And each leader kept the keys of up to 1,024 written bags and 32 failing ones for display, whatever their size.

**Fix.** From cluster version 3, a new tuple's first field is at most 128 KiB. Before that version a take is put back by an `out`, which must not be refused. Leaders keep no key of over 512 bytes for display, where it was never shown.
Hashing long fields in keys would need no limit, but would change the stored format and the order in which searches walk the bags.

**Tests.** `gateway.TestANewTuplesFirstFieldIsBounded` and `leader.TestLongNamesAreNotKeptForDisplay`.

`sim.TestTheLargestFinishFitsTheLog` now stores its jobs before the upgrade.

**Cost.** A new limit. With 10,000 first fields of 130,000 bytes, a node of 256 MiB peaked at 223 MiB. The tables' keys still grow with their number, by up to 256 KiB each. Stored tuples past it stay usable, but cannot be written again.
