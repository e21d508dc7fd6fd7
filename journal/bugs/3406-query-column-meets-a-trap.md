# 3406. A query's column meets a trap

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** `query` was refused if an unused variable had a column's name.
- **Cause.** pandas asks whether that variable is a class.
- **Fix.** A trap answers that one question of pandas, which reads the column in either case. Other uses of `isinstance` on an unnamed variable are still refused.
- **Test.** In `copied_programs.py`, "a column with the name of an unused variable".
