# 1685. A generator that pickles its attributes is refused

The last tester of Python's copies found this, and 0.4 does not have it. If a subclass of `Random` puts `vars(self)` in its `__reduce__`, then an attribute that a call sets before it seeds looks like a draw. One that holds a module raises `TypeError`. No fix was tried, and ignoring such attributes would bring back 1643.

## The fix

It ended with [the copier](../python/import-and-compare.md). As for 1648, nothing is added to a generator any more, and the call is refused with the remedy. The test is the row "a generator that pickles its attributes" of `test_copies_agree.py`.
