# 1588. A callable object in `warnings.showwarning` does not reach a child

The tester of the clients suspected it, and its case shows it. The child prints the warning in the usual way.

Such an object mostly holds a log, which cannot be copied. Carrying the object of a bound method got work refused, which was [1378](1378-warning-hook-refuses-work.md).

## The fix

It ended with [the copier](../python/import-and-compare.md). A child sets the hook again as it imports. One that was set later is compared, and refused by name. The test is the row "a callable object that shows warnings" of `test_copies_agree.py`.
