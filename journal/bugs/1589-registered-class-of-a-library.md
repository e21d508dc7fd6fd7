# 1589. A library's class that the program registered as a `Sequence` is none in a child

The fix of [1587](1587-registered-sequence.md) covers only classes that are copied. A registration cannot be undone, so one of a library's class would reach the later calls of other programs.

## The fix

It ended with [the copier](../python/import-and-compare.md). A child registers the class again as it imports. A later `register` is refused as a setter. The test is the row "module: registered class" of `test_copies_agree.py`.
