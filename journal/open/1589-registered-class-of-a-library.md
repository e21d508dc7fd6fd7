# 1589. A library's class that the program registered as a `Sequence` is none in a child

The fix of [1587](../bugs/1587-registered-sequence.md) covers only classes that are copied. A registration cannot be undone, so one of a library's class would reach the later calls of other programs.
