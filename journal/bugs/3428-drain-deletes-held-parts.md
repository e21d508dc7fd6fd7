# 3428. A drain deletes whole parts in a bucket that are the only copy

**Found by** the tester of the fixes to loads and drains.

**How it showed.** A follower was stopped while three parts waited for a backup, and the space was emptied. The next drain deleted all 300 rows.

**Cause.** The record did not name a part until it was committed, so the next run took it for a stray.

**Fix.** The write that saves a held drain's plan also names its stored part, at no further request. A later run spares it until a replay has replaced it. If the space is gone, or under `--salvage`, it commits that part. `models/bucket_drain.pml` does not have this step. A name leaves the record only by a conditional write, and only then is its object deleted.

**Test.** `cli.TestBuckets/held_parts/emptied` and `salvage`.
