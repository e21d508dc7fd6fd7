# 3072. A default that `setup` may replace does not exist

- **Found by.** A tester of Python's functions.
- **How it showed.** Every job raised `NameError`.
- **Cause.** A global that `setup` assigns was never sent.
- **Fix.** A small value is sent, and stands unless `setup` replaces it. A large one is a trap.
- **Test.** The programs "a default that setup may replace" and "a large default that setup does not replace".
