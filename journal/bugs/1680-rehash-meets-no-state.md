# 1680. Filling a dict again calls a hash that lacks its state

- **Found by.** The last tester of Python's copies, who also wrote the fix.
- **How it showed.** A call crashed in a `__hash__` that needs what `__setstate__` sets.
- **Cause.** The second fix of 1520 hashed keys whose hook had been skipped.
- **Fix.** Such a dict is left alone. Its lookups then miss, which is open bug 1520.
- **Test.** A program of its own in `test_copies_agree.py`.
