# 1682. A placeholder replaces a private connection

- **Found by.** The last tester of Python's copies, who also wrote the fix.
- **How it showed.** A subclass of `defaultdict` could not use the SQLite connection that its `__init__` had made.
- **Cause.** The fix of 1585 copied private attributes that cannot be sent.
- **Fix.** Those are left out.
- **Test.** A program of its own in `test_copies_agree.py`.
