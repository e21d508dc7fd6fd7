# 1363. The only call that draws from a generator is refused

- **Found by.** The tester of the clients.
- **How it showed.** `submit(sim.check)` made `submit(sim.run)` fail.
- **Cause.** The fix of 1256 took every earlier call to have drawn.
- **Fix.** A result says which generators its call drew from, and the program refuses the second such result for a state. It remembers 1,024 generators and at least 65,536 states. `eval` has no result, and keeps the old rule.
- **Not chosen.** Counting each method apart would let two methods draw the same numbers.
- **Test.** `test_calls_of_one_method_do_not_share_its_generator`.
