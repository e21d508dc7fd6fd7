# 3407. A long int breaks the tag

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** `work` raised `ValueError` for a constant of over 4,300 digits.
- **Cause.** The tag took its `repr`.
- **Fix.** It takes ints in hexadecimal.
- **Test.** In `copied_programs.py`, "a very long int".
