# 3076. A type hint stops a function

- **Found by.** A tester of Python's functions.
- **How it showed.** An alias, or a TypedDict that extends another, could not be rebuilt.
- **Cause.** Pickle only names an alias, and cloudpickle gave the TypedDict `dict` as its base.
- **Fix.** An alias is copied by its value, and a TypedDict is made without those bases. An alias that refers to itself is still refused, by name.
- **Test.** The program "type hints".
