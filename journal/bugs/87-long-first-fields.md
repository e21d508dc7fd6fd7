# 87. Long first fields take a node far past `--memory`, also after they are taken

**Found by** the reviewer of storage, and a tester who followed the others' leads.

**How it showed.** 457 tuples with first fields of 1 MB took a node of 256 MiB to 746 MiB. After 5,700 with first fields of 100 KB had been written and taken, an empty node held 674 MiB.

**Cause.** The first field is part of a bag's key. Pebble keeps each table's first and last keys in memory, outside its cache. And each leader kept the keys of up to 1,024 written bags and 32 failing ones for display, whatever their size.

**A first fix** refused first fields over 128 KiB. That lowered a documented limit, and was undone.

**Fix.** The store gives Pebble [a short key that sorts alike](../storage/long-keys.md), and keeps the whole one in the value. Leaders keep no key of over 512 bytes for display, where it was never shown.
In a build with cgo, glibc then still kept about 110 MiB of freed cache blocks, so blocks from 128 KiB on are now mapped by themselves.

**Tests.** `store.TestLongFirstFieldsStayOutOfPebblesKeys`, `TestLongKeysAreFoundAndKeepTheirOrder`, `TestLongKeysAreStoredWholeWhileAnEarlierReleaseMayReturn` and `leader.TestLongNamesAreNotKeptForDisplay`.
`sim.FuzzRequestsNearTheLimits` has first fields of 1 MiB again. No test covers the setting of glibc.

**Cost.** A stored format of version 3. With 500 first fields of 1 MB, a node of 256 MiB peaks at 229 MiB. Keys that were stored before the upgrade stay whole until their bags are empty,
and so do new ones that share their first 1 KiB meanwhile.
