# 1256. All calls of a method draw the same numbers

- **Found by.** The tester of the clients.
- **How it showed.** `map(simulation.run, range(100))` gave one number 100 times.
- **Cause.** A generator outside a variable was taken for a call's own argument.
- **Fix.** A draw from a generator in the function is refused in a `map`, or if one of the last 1,024 got that object in that state. Refusing all of them would stop a sweep over objects that each have their own.
- **Test.** `test_calls_of_one_method_do_not_share_its_generator`.
