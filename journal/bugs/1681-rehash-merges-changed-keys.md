# 1681. Filling a dict again merges keys that have become equal

- **Found by.** The last tester of Python's copies, who also wrote the fix.
- **How it showed.** A copied dict had two items for three.
- **Cause.** The second fix of 1520 added changed keys anew.
- **Fix.** Such a dict is left alone. Pickling still merges them if their class does not name the dict.
- **Test.** A program of its own in `test_copies_agree.py`.
