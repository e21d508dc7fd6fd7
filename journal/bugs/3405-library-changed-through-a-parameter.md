# 3405. A change through a parameter is lost

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** `def configure(csv): csv.excel.delimiter = ...` did not reach jobs.
- **Cause.** The fix of 3073 passed over every statement that starts with a local variable.
- **Fix.** Such a statement counts if the module of that name has its target.
- **Test.** In `copied_programs.py`, "a library that is changed through a parameter".
