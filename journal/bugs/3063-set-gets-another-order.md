# 3063. The program's own set gets another order

- **Found by.** A tester of Python's functions.
- **How it showed.** Weights were paired with other features, if the set was in a dict, a default or a `partial`.
- **Cause.** The refusal matched the names under which sets were kept with the names that code loaded.
- **Fix.** That analysis is gone. A copy is a subclass that keeps the program's order, and refuses to be gone through once it has grown.
- **Test.** The program "sets under no name of their own", and `test_generated_programs.py`.
