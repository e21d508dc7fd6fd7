# 1683. A copied frozenset skips members

- **Found by.** The last tester of Python's copies, who also wrote the fix.
- **How it showed.** A sum over its members was about 12,100 for 15,150.
- **Cause.** Iteration looked members up, which fails if their own class names the set.
- **Fix.** It follows the recorded order alone.
- **Test.** A program of its own in `test_copies_agree.py`.
