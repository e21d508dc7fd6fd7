# 3092. An object without a length loads as empty

**Found by** a tester who worked from other systems' documents.

**How it showed.** A store that unpacks gzip objects gave no length. The load found no rows in that object, and exited with 0.

**Cause.** The library gives the size -1, and a read accepted a whole object of any length.

**Fix.** An object without a size is refused, and so is a read whose total differs from the size. Asking for the packed bytes was set aside, since stores and proxies may then pack other objects.

**Tests.** `storage.TestAnObjectWithoutItsTrueSizeIsRefused`.
