# 3401. A copied set has attributes

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A serialiser that looks for `__dict__` wrote the copy's own state. `marshal` parked the job.
- **Cause.** The subclass of 3063 had a `__dict__`.
- **Fix.** Its state is in hidden slots. Code that marshals beside a copied set is refused.
- **Test.** In `copied_programs.py`, "sets in a serialiser" and "a set for marshal".
