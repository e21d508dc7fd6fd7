# 1251. A resumed sweep repeats its random numbers

- **Found by.** The tester of the clients.
- **How it showed.** A seeded program was killed after 50 named calls. The other 50 drew the same numbers again.
- **Cause.** The fix of 1194 numbered calls from 0 in each process.
- **Fix.** A seed also depends on how many calls the executor's name already has.
- **Test.** `test_a_resumed_sweep_draws_new_numbers`. The test of 1194 ran twice under one name, and now clears it in between. Its assertions are unchanged.
