# 84. Claims pass `--memory` without bound

**Found by** a stress test.

**How it showed.** 2.9 million claims of small jobs took a node of 256 MiB to 778 MiB, and none was refused. Twenty keyed spaces with large jobs took one to 624 MiB.

**Cause.** Only the jobs' bytes were counted. And each space had a reserve, and one more batch, on each shard. Two other things filled the node in that case: each link kept a buffer of up to 3 MiB for good, and in a build with cgo, Go's limit left no room for Pebble's cache.

**Fix.** A claim counts with its record, timer, hold and note. A batch's jobs count until its last claim ends, since they share their memory. A space has one reserve on each node,
which is charged at each grant, shrinks as other spaces use theirs, and is gone at a quarter over the share. The replicated limit of a million claims on a shard is unchanged.
Links share their large buffers, and Go's limit allows for that cache.

**Tests.** `leader.TestSmallClaimsCountWithTheirTimers` and `TestTheReservesOfManySpacesAreBounded`, and `link.TestAStreamKeepsNoLargeBuffer`.

**Cost.** A few additions for each claim. A node of 2 GiB holds about 1.3 million small claims, and one of 256 MiB about 170,000, at a peak of 152 MiB. No format changes.
