# 3091. A 200 with an error counts as a stored value or an empty listing

**Found by** a tester who worked from other systems' documents.

**How it showed.** `--values` deleted a value that was never stored, and a load left out a subfolder. Both exited with 0.

**Cause.** The library accepts a write without an ETag, and decodes any XML as a last, empty page.

**Fix.** The transport of [3090](3090-one-404-loses-a-part.md) requires an ETag, or a whole document with the right root.

**Tests.** `storage.TestBuckets/false`, and the three kinds of 200 in `cli.TestBuckets`.
