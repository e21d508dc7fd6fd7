# 33. `wait` ended when a load was stopped while it checked its input

- **Found by.** A trial as a chemist would use it.
- **How it showed.** After SIGTERM or SIGINT, `wait` exited with 0 and no row had been loaded.
- **Cause.** `Load` removed its marker on every error.
- **Fix.** Only success and a refusal of the input remove it. A signal or a silent cluster leaves it, as a kill does. `TestFiles/slow_pipe` asserted the old behaviour against the manual, and now asserts the promise.
- **Test.** `loader.TestLoads/stopped` and `cli.TestFiles/slow_pipe`.
