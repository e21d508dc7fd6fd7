# 3408. The log has another copy of a filter

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A job changed its filter, and the lines kept the old value.
- **Cause.** The settings and the function each had a copy.
- **Fix.** The function's copy of a filter object takes the other's place. A filter that is a bound method or a closure still has a copy of its own.
- **Test.** In `copied_programs.py`, "a log filter that a job changes".
