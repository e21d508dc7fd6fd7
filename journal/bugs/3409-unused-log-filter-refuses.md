# 3409. An unused log filter refuses every function

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A filter that reached an `Event` refused a function that never logs.
- **Cause.** The settings were copied whole or not at all.
- **Fix.** A filter or a record factory that cannot be copied refuses only when a record meets it.
- **Test.** In `copied_programs.py`, "a log filter with a lock", used and unused.
