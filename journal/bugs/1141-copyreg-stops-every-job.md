# 1141. `copyreg.pickle` stops every job and call

- **Found by.** A tester of the fixes to Python.
- **How it showed.** With NumPy loaded, no child could rebuild the function.
- **Cause.** The fix of 531 copied all of `copyreg.dispatch_table`, with NumPy's own entries.
- **Fix.** Only entries with the program's class or reducer are sent, and they are added to the child's table.
- **Test.** The row on `copyreg` in `copied_programs.py`.
