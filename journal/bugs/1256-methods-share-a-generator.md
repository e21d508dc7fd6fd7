# 1256. All calls of a method draw the same numbers

- **Found by.** The tester of the clients.
- **How it showed.** `map(simulation.run, range(100))` gave one number 100 times.
- **Cause.** A generator outside a variable was taken for a call's own argument.
- **Fix.** A call that gets a generator as an earlier one did is refused if it changes its state, unless its code calls a method that may seed it. The first fix sent a placeholder, which refused mere copies and crashed NumPy. Refusing all of them would stop a sweep over objects that each have their own.
- **Not covered.** One generator as the argument of many calls, also through joblib, gives equal numbers, as in `ProcessPoolExecutor`.
- **Test.** `test_calls_of_one_method_do_not_share_its_generator`.
