# 3073. A local variable is taken for a module

- **Found by.** A tester of Python's functions.
- **How it showed.** `array.setflags(...)` on a local variable was refused as a library's setter.
- **Cause.** The first name of a statement was looked up whatever its scope.
- **Fix.** Statements that start with a parameter or a local variable are passed over.
- **Test.** The program "a local variable with the name of a module".
