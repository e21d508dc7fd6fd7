# 3060. A constructor's change to a library is lost

- **Found by.** A tester of Python's functions.
- **How it showed.** A class set `csv.excel.delimiter` or called a setter in `__init__`, and jobs got the default.
- **Cause.** Any sent function with the name of the one that made the change was taken to repeat it. A copied object's constructor never runs.
- **Fix.** An assignment is always copied or compared. A setter counts as repeated only if code that may run names it, and a function may run only if such code names it, or its class for a constructor.
- **Test.** The programs "a constructor that…" and "a setter in a namesake of a sent function" in `copied_programs.py`.
