# 3073. A local variable is taken for a module

- **Found by.** A tester of Python's functions.
- **How it showed.** `array.setflags(...)` on a local variable was refused as a library's setter.
- **Cause.** The first name of a statement was looked up whatever its scope.
- **Fix.** A call is no setter if the module of that name lacks what it calls. The first fix passed over every statement that starts with a local variable, which made 3405.
- **Test.** The program "a local variable with the name of a module".
