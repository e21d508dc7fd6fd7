# 918. The export of a capped bag is short

- **Found by.** The reviewer of storage.
- **How it showed.** A bag that always held 100,000 tuples gave as few as 99,740.
- **Cause.** A scan's view hid each newcomer, and did not keep the tuple that it pushed out.
- **Fix.** From version 5 on, a drop counts as a replacement.
- **Test.** `TestAnExportHasEachRowOnceWhileRowsAreReplaced`.
