# 1341. A tuple creeps past a quota

- **Found by.** A reading of the code, for bug 1282.
- **How it showed.** Each update could add 8 bytes of text to a tuple of a full space, without end.
- **Cause.** Any growth by up to 8 bytes was taken for that of a number.
- **Fix.** From version 5 on, a larger tuple with more text needs room. That also holds on a full disk.
- **Test.** `leader.TestATupleCannotCreepPastAQuota`.
