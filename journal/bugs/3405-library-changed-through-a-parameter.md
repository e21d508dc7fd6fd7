# 3405. A change through a parameter is lost

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** `def configure(csv): csv.excel.delimiter = ...` did not reach jobs.
- **Cause.** The fix of 3073 passed over every statement that starts with a local variable.
- **Fix.** Every statement counts again, except a call of what the module of that name lacks. A first fix counted only those whose target was in that module, and so still lost a change to an imported object, a method's call, a `del` and a `setattr`.
- **Test.** In `copied_programs.py`, "a library that is changed through a parameter", and the five that begin "a parameter that".
