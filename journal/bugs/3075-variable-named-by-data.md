# 3075. A variable that only data names parks every job

- **Found by.** A tester of Python's functions.
- **How it showed.** A stored step or a query in a dict failed every try.
- **Cause.** What was not sent did not exist in a child.
- **Fix.** It exists as a trap, whose use refuses by name at no cost.
- **Test.** The programs "a variable that only data names" and "a variable that only native code sees".
