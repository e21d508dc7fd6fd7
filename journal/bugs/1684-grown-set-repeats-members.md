# 1684. A copied set repeats its members once it has grown

- **Found by.** The last tester of Python's copies, who also wrote the fix.
- **How it showed.** Iteration gave 55 for 37.
- **Cause.** The second fix of 1520 left the recorded order with its old hashes.
- **Fix.** That is filled again too.
- **Test.** A program of its own in `test_copies_agree.py`.
